// The fields of an object that its type does not describe, with all that they lead to. They are kept as a list of
// records that name one another by their places, so they may also hold themselves.
#pragma once

#include "script/constants.hpp"
#include "script/items.hpp"
#include "script/notes.hpp"

namespace tandem::script {

struct Program;

class Untyped {
public:
    // `declared` has the names of the type's fields. One of those counts as untyped only while it is undefined.
    // It throws Trap for what is not plain data. With `forgets_classes`, an object of a class passes for its fields.
    Untyped(const Program& program, const Engine& engine, Value object, std::span<const EngineName> declared,
            bool forgets_classes);

    // All that the fields lead to, but for the module's constants.
    [[nodiscard]] std::vector<Value> objects() const;
    void write(Extra& extra, const std::function<ObjectId(Value)>& id_of,
               const std::function<std::uint32_t(Value)>& traits_of) const;

    // The object that has this id in the event, which is `fresh` if there is none yet, and whether to fill it.
    using Meet = std::function<std::pair<Value, bool>(ObjectId id, Value fresh)>;
    // Adds the fields to an object that has just been read by its type.
    static void read(const Program& program, const Engine& engine, const Extra& extra, Value object, const Meet& meet,
                     Constants::Unsure& unsure);

    static std::vector<std::string_view> names_of_fields(const Extra& extra);

private:
    struct Record {
        Value object;
        Contents contents;
    };

    const Program& program_;
    const Engine& engine_;
    std::vector<Value> keys_;  // All of the object's, in their order.
    std::vector<Value> fields_;
    std::vector<Record> records_;
    std::unordered_map<Value, std::size_t> places_;
};

}  // namespace tandem::script
