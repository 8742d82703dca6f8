// One call from a script to its host, with the arguments that it has yet to read. runtime/host.ts declares the same
// calls, and says what each is for.
#pragma once

#include <cmath>

#include "script/event.hpp"

namespace tandem::script {

class Event::Call {
public:
    struct Entry {
        std::string_view name;
        Value (*run)(Event&, std::string_view arguments);
    };

    Call(Event& event, std::string_view arguments) : event_(event), engine_(event.engine_), arguments_(arguments) {}

    // Null past the last.
    static const Entry* find(std::size_t number);
    // Each group has a file of its own.
    static std::span<const Entry> of_context();
    static std::span<const Entry> of_state();
    static std::span<const Entry> of_runtime();
    static std::span<const Entry> of_sharing();

protected:
    template <class Group, auto Method>
    static Value run(Event& event, std::string_view arguments) {
        return (Group(event, arguments).*Method)();
    }

    Value next() {
        Value value = undefined;
        if (arguments_.size() < sizeof value) return value;
        std::memcpy(&value, arguments_.data(), sizeof value);
        arguments_.remove_prefix(sizeof value);
        return value;
    }

    std::string next_text() {
        const Value value = next();
        if (engine_.kind_of(value) != engine_string) throw std::invalid_argument("a name or a text must be a string");
        return engine_.text_of(value);
    }

    double next_number() {
        const Value value = next();
        const std::uint32_t kind = engine_.kind_of(value);
        if ((kind != engine_number && kind != engine_date) || std::isnan(engine_.number_of(value)))
            throw std::invalid_argument("a time or a delay must be a number of milliseconds");
        return engine_.number_of(value);
    }

    TypeId next_type() {
        const Value value = next();
        const TypeId type = static_cast<TypeId>(value) - engine_type_mark;
        if (has_tag(value, engine_tag_int) && type < shapes().list.size()) return type;
        throw std::invalid_argument("the compiler did not see this call's type. Call it on a typed `ctx`, directly");
    }

    [[nodiscard]] const Shapes& shapes() const { return event_.program_.shapes; }

    Event& event_;
    const Engine& engine_;

private:
    std::string_view arguments_;
};

}  // namespace tandem::script
