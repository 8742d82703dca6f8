// The engine's exports, bound to one machine. engine/interface.h says who owns each value. A value that is never
// released costs only room, until the memory is rewound.
#pragma once

#include <cstring>
#include <string>

#include "script/machine.hpp"

namespace tandem::script {

using Value = EngineValue;

constexpr Value tagged(std::uint32_t tag, std::uint32_t payload = 0) {
    return std::uint64_t{tag} << 32U | payload;
}
constexpr bool has_tag(Value value, std::uint32_t tag) {
    return value >> 32U == tag;
}
constexpr bool is_object(Value value) {
    return has_tag(value, engine_tag_object);
}
inline constexpr Value undefined = tagged(engine_tag_undefined);
inline constexpr Value null = tagged(engine_tag_null);
inline constexpr Value hole = tagged(engine_tag_hole);

// A script has thrown, and the engine holds the exception.
struct Thrown {};

class Engine {
public:
    explicit Engine(Machine& machine) : machine_(machine) {}

    // As in `engine(tandem_engine_length_of, array)`.
    template <class Result, class... Parameters>
    Result operator()(Result (*function)(TandemMachine*, Parameters...),
                      std::type_identity_t<Parameters>... arguments) const {
        return function(machine_.raw(), arguments...);
    }

    // For the host's own work, so that a loop of calls does not meet the node's limit first.
    void burn(std::size_t fuel) const { machine_.raw()->fuel -= static_cast<std::int64_t>(fuel); }

    // For long work, which must not begin unless the event can afford it.
    void burn_ahead(std::size_t fuel) const {
        burn(fuel);
        if (machine_.raw()->fuel < 0) tandem_machine_trap(machine_.raw(), machine_out_of_fuel);
    }

    // For the checks of a rehearsal, which repeats in one event those that many have made.
    void at_a_discount(const auto& check) const {
        constexpr std::int64_t divisor = 4;
        const std::int64_t before = machine_.raw()->fuel;
        check();
        machine_.raw()->fuel = before - (before - machine_.raw()->fuel) / divisor;
    }

    [[nodiscard]] Machine& machine() const { return machine_; }

    static Value checked(Value value) {
        if (has_tag(value, engine_tag_exception)) throw Thrown();
        return value;
    }

    // NOLINTNEXTLINE(modernize-use-nodiscard)
    Value call(Value function, Value self, Value first = undefined, Value second = undefined,
               Value third = undefined) const {
        return checked((*this)(tandem_engine_call, function, self, first, second, third));
    }

    [[nodiscard]] std::uint32_t kind_of(Value value) const {
        return has_tag(value, engine_tag_int) ? std::uint32_t{engine_number} : (*this)(tandem_engine_kind_of, value);
    }

    [[nodiscard]] Value number(double number) const {
        const bool is_small = number > 0 && number <= INT32_MAX && number == static_cast<std::int32_t>(number);
        return is_small ? tagged(engine_tag_int, static_cast<std::uint32_t>(number))
                        : (*this)(tandem_engine_new_number, number);
    }

    [[nodiscard]] double number_of(Value value) const {
        return has_tag(value, engine_tag_int) ? static_cast<std::int32_t>(value)
                                              : (*this)(tandem_engine_number_of, value);
    }

    [[nodiscard]] Value string(std::string_view text) const {
        return checked((*this)(tandem_engine_new_string, copy_in(text), text.size()));
    }

    // Passes `use` the UTF-8 of what String(value) gives. A lone surrogate makes that ill-formed.
    template <class Use>
    void with_text(Value value, Use&& use) const {
        const std::uint64_t text = (*this)(tandem_engine_text_of, value);
        if (text == 0) throw Thrown();
        use(bytes_at(text));
        (*this)(tandem_engine_release_text, static_cast<EngineAddress>(text));
    }

    [[nodiscard]] std::string text_of(Value value) const {
        std::string copy;
        with_text(value, [&](std::string_view text) { copy = text; });
        return copy;
    }

    [[nodiscard]] EngineName name(std::string_view text) const {
        return (*this)(tandem_engine_new_name, copy_in(text), text.size());
    }

    [[nodiscard]] Value get(Value object, EngineName name) const {
        return checked((*this)(tandem_engine_get, object, name));
    }
    [[nodiscard]] Value get(Value object, std::string_view property) const { return get(object, name(property)); }
    [[nodiscard]] Value item(Value array, std::size_t place) const {
        return checked((*this)(tandem_engine_item_at, array, place));
    }

    [[nodiscard]] Value keep(Value value) const { return (*this)(tandem_engine_keep, value); }
    void release(Value value) const {
        if (static_cast<std::int64_t>(value) < 0) (*this)(tandem_engine_release, value);  // Others count no references.
    }

    // QuickJS keeps the count at the start of an object.
    [[nodiscard]] std::uint32_t references_to(Value object) const {
        std::uint32_t count = 0;
        std::memcpy(&count, machine_.read(static_cast<EngineAddress>(object), sizeof count).data(), sizeof count);
        return count;
    }

    // From a size and an address, as some exports return them.
    [[nodiscard]] std::string_view bytes_at(std::uint64_t halves) const {
        return machine_.read(static_cast<EngineAddress>(halves), halves >> 32U);
    }

    [[nodiscard]] EngineAddress copy_in(std::string_view bytes) const {
        const EngineAddress address = (*this)(tandem_engine_allocate, bytes.size());
        machine_.write(address, bytes);
        return address;
    }

private:
    Machine& machine_;
};

}  // namespace tandem::script
