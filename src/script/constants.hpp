// Names the objects of a module's variables, so that a process which stores one finds that very object there later.
//
// A note knows a constant by its *label*: its name, and a mark for each other constant that looks like it. If a deploy
// takes that name away, a constant of the same value whose name is new is the renamed one. An item of a list is
// followed to another place in the same way.
#pragma once

#include <map>
#include <unordered_map>

#include "script/constant_search.hpp"

namespace tandem::script {

class Constants {
public:
    // Copies that may each be one of several constants, with the name that is gone.
    using Unsure = std::vector<std::pair<Value, std::string>>;

    // The arguments are those of `find_constants`.
    void add_all(const Engine& engine, Value variables, Value roots, const IsOfPackage& is_of_package);

    // Null if it is none.
    [[nodiscard]] const std::string* label_of(Value object) const {
        if (object > last_) return nullptr;
        const auto found = labels_.find(object);
        return found == labels_.end() ? nullptr : &found->second;
    }
    static std::string name_in(std::string_view label) { return std::string(label.substr(0, label.find('\0'))); }

    // Of all the data that it leads to. Zero if it is none.
    [[nodiscard]] std::uint64_t hash_of(Value object) const;

    // Undefined if none has that name.
    [[nodiscard]] Value find(std::string_view label) const;
    // The constant of which a process has stored this copy. It is undefined if a deploy has changed or removed that
    // constant, and the process then keeps the value that it had.
    Value original_of(const Engine& engine, std::string_view label, Value copy, Unsure& unsure) const;

private:
    void note_aliases(const Engine& engine, Value variables);
    std::uint64_t work_out_hash(const Engine& engine, Value value, std::size_t depth);

    std::map<std::string, Value> objects_;
    std::map<std::string, std::string, std::less<>> aliases_;  // Of variables that hold another's very object.
    std::unordered_map<Value, std::string> labels_;
    std::unordered_map<std::uint64_t, std::vector<Value>> by_looks_;
    std::unordered_map<Value, std::uint64_t> hashes_;
    Value last_ = 0;  // The objects of an event lie after it.
};

}  // namespace tandem::script
