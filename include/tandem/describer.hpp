// Builds a module's description from its C++ types.
#pragma once

#include "tandem/encoding.hpp"

namespace tandem::detail {

// Such as "1/1000 s".
template <class T>
std::string unit_of() {
    if constexpr (Duration<T> || Time<T>) {
        const std::string fraction = T::period::den == 1 ? "" : "/" + std::to_string(T::period::den);
        return std::to_string(T::period::num) + fraction + (Time<T> ? " s since the epoch" : " s");
    } else if constexpr (Calendar<T>) {
        return std::string(SavedAs<T>::calendar_unit);
    } else {
        return {};
    }
}

// On a text that stands for a number, such as a decimal, and so does not sort as its bytes do.
inline constexpr std::string_view number_as_text_remark = "number as text";

class Describer {
public:
    description::Module& module() { return module_; }

    template <Adapted T>
    description::TypeId type() requires(!Calendar<T>) {
        if constexpr (kind_of<Saved<T>> == Kind::text && std::numeric_limits<T>::is_specialized) {
            const auto [known, is_new] = ids_.try_emplace(&identity<T>, module_.types.size());
            if (is_new) {
                module_.types.push_back({Kind::text, size_of<Saved<T>>(), {}, {}});
                remark(number_as_text_remark, known->second);
            }
            return known->second;
        } else {
            return type<Saved<T>>();
        }
    }

    template <class T>
    description::TypeId type() {
        const auto [known, is_new] = ids_.try_emplace(&identity<T>, module_.types.size());
        const description::TypeId id = known->second;
        if (!is_new) return id;
        module_.types.emplace_back();  // Claims the place first, because T may hold itself.
        description::Type described{kind_of<T>, size_of<T>(), unit_of<T>(), {}};
        for_each_part<T>([&]<class Part>(std::string_view name, Tag<Part>) {
            described.parts.push_back({std::string(name), this->type<Part>(), {}});
        });
        if constexpr (HasFields<T>) {
            described.name = name_of<T>;
            note_initial_values<T>(described.parts);
        }
        if constexpr (std::is_enum_v<T>) note_enumerators<T>(id);
        if constexpr (Time<T>) note_clock<typename T::clock>(id);
        module_.types[id] = std::move(described);
        return id;
    }

    template <class T>
    description::Message message() {
        description::Message described{std::string(name_of<T>), fingerprint_of<T>, type<T>()};
        const auto same = [&](const description::Message& other) { return other.type == described.type; };
        if (std::none_of(module_.messages.begin(), module_.messages.end(), same)) module_.messages.push_back(described);
        return described;
    }

    void remark(std::string_view what, description::TypeId on, std::string_view detail = {}) {
        remarks_.push_back({std::string(what), on, std::string(detail)});
    }

    // After the last type.
    void append_remarks() {
        module_.types.push_back({Kind::structure, 0, std::string(description::remarks_name), std::move(remarks_)});
    }

private:
    template <class T>
    static constexpr char identity = 0;  // Its address tells types apart.

    template <class T>
    static void note_initial_values(std::vector<description::Part>& parts) {
        const auto fresh = std::make_unique<T>();  // A state can be too large for the stack.
        auto part = parts.begin();
        for_each_field<T>([&](const auto& field) {
            std::string initial = encode_value((*fresh).*field.member);
            if (initial.find_first_not_of('\0') != std::string::npos) part->initial = std::move(initial);
            ++part;
        });
    }

    template <class T>
    void note_enumerators(description::TypeId id) {
        constexpr bool has_or = requires(T flags) {
            requires std::is_same_v<decltype(flags | flags), T>;
        };
        description::Enum described{id, std::string(qualified_name<T>()), {}, has_or};
        const auto note = [&](std::string_view name, std::int64_t number) {
            described.enumerators.push_back({std::string(name), number});
        };
        for_each_batch<T>([&](auto batch) { for_each_enumerator_in_batch<T, batch()>(note); }, Batches());
        if (described.enumerators.empty()) return remark(description::remark::unlisted_enum, id, described.name);
        module_.enums.push_back(std::move(described));
    }

    // Without its namespaces, which compilers spell differently.
    template <class Clock>
    void note_clock(description::TypeId id) {
        if constexpr (!std::is_same_v<Clock, std::chrono::system_clock>) {
            const std::string_view name = qualified_name<Clock>();
            remark(description::remark::clock, id, name.substr(name.rfind(':') + 1));
        }
    }

    description::Module module_;
    std::vector<description::Part> remarks_;
    std::map<const void*, description::TypeId> ids_;
};

// Each type that some handler sends, emits or replies joins this list as the program starts, so that TANDEM_MODULE
// need not name it.
struct OutgoingType {
    enum class Use : bool { emitted, sendable };  // Only the second can come to a process.

    OutgoingType(std::uint32_t its_fingerprint, Use its_use, void (*its_describe)(Describer&)) noexcept
        : fingerprint(its_fingerprint), use(its_use), describe(its_describe), next(std::exchange(first, this)) {}

    static inline const OutgoingType* first = nullptr;
    std::uint32_t fingerprint;
    Use use;
    void (*describe)(Describer&);
    const OutgoingType* next;
};

template <class T>
void describe_message(Describer& describer) {
    describer.message<T>();
}

template <class T, OutgoingType::Use Use>
inline const OutgoingType outgoing_type{fingerprint_of<T>, Use, &describe_message<T>};

inline void describe_use_of_caller(Describer& describer) {
    describer.remark(description::remark::reads_caller, 0);
}

// It joins the same list, but only in a module that calls Context::caller.
template <class Unused>
inline const OutgoingType use_of_caller{0, OutgoingType::Use::emitted, &describe_use_of_caller};

inline void describe_use_of_end_ask(Describer& describer) {
    describer.remark(description::remark::ends_asks, 0);
}

template <class Unused>
inline const OutgoingType use_of_end_ask{0, OutgoingType::Use::emitted, &describe_use_of_end_ask};

}  // namespace tandem::detail
