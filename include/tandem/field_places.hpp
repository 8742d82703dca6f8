// Where a state's numbers and strings lie within its object, so that a query reads the few that it names and has no
// need to save the rest. A module tells this in a remark, which is only an offer: a node can always save the state.
#pragma once

#include "tandem/encoding.hpp"

namespace tandem::description {

// Its `initial` is an encoded FieldPlaces.
inline constexpr std::string_view field_places_remark = "field places";

// A number or a bool has its own bytes there. A string has the address of its bytes, and then their count.
struct FieldPlace {
    std::vector<std::string> path;
    std::uint64_t offset = 0;
    std::vector<std::uint64_t> flags;  // The offsets of bools, outermost first. It is absent if one of them is false.
};
TANDEM_FIELDS(FieldPlace, path, offset, flags)

struct FieldPlaces {
    std::string process;
    std::vector<FieldPlace> fields;
};
TANDEM_FIELDS(FieldPlaces, process, fields)

}  // namespace tandem::description

namespace tandem::detail {

// libstdc++ has frozen the layouts of its strings and optionals. No other library's are relied on.
#if defined(__GLIBCXX__) && _GLIBCXX_USE_CXX11_ABI
inline constexpr bool has_known_layouts = true;
#else
inline constexpr bool has_known_layouts = false;
#endif

// What has a SavedAs may differ from what it saves, so it has no place.
template <class T>
void add_field_places(description::FieldPlace place, std::vector<description::FieldPlace>& places) {
    constexpr std::size_t most = 256;
    if (places.size() >= most) return;
    if constexpr (Adapted<T>) {
        return;
    } else if constexpr (Number<T> || std::is_same_v<T, bool> ||
                         (has_known_layouts && std::is_same_v<T, std::string>)) {
        places.push_back(std::move(place));
    } else if constexpr (has_known_layouts && is_a<T, std::optional>) {
        place.flags.push_back(place.offset + sizeof(typename T::value_type));
        add_field_places<typename T::value_type>(std::move(place), places);
    } else if constexpr (kind_of<T> == Kind::structure) {
        for_each_field<T>([&]<class F>(const F& field) {
            using Member = typename F::Type T::*;
            // A member of a virtual base has no fixed place. Any other's pointer is its offset, in Linux's ABI.
            if constexpr (std::is_convertible_v<decltype(field.member), Member>) {
                description::FieldPlace within = place;
                within.path.emplace_back(field.name);
                within.offset += std::bit_cast<std::uint64_t>(Member{field.member});
                add_field_places<typename F::Type>(std::move(within), places);
            }
        });
    }
}

template <class Process>
std::string encoded_field_places(std::string_view name) {
    description::FieldPlaces places{std::string(name), {}};
    add_field_places<Process>({}, places.fields);
    return encode_value(places);
}

}  // namespace tandem::detail
