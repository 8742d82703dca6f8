// Notes make sense only beside the type that they were written for, and the node converts a state without knowing of
// them. So they say which type that was, and loading brings them up to date after a deploy.
//
// The entry "=" and a hash of the type has the usual order of each struct's keys, for which an object needs no note.
// It stays as it was when the process first had that struct. The entry "!" lists the members of enums, once the process
// has a number that no type describes, and that a deploy therefore cannot convert. The entry "!=" lists the choices
// of strings, while there is an object that only waiting handlers still have.
#pragma once

#include "script/note_store.hpp"

namespace tandem::script {

// For each struct whose usual order in some process is not that of its shape: the places of its fields.
using EarlierOrders = std::map<TypeId, std::vector<std::uint32_t>>;

// The type of the innermost values at the path, if there is such a path.
std::optional<TypeId> type_at(const Shapes& shapes, TypeId id, std::string_view path);

class Layout {
public:
    Layout(const Shapes& shapes, const OwnTypes& own, TypeId state);

    // After the state has been loaded from these bytes. Throws std::runtime_error if that would change its meaning.
    // Returns whether its notes may have been written for another type.
    bool adopt(State& state, Store& notes, std::string_view saved) const;
    // For the values that no type describes.
    void require_same_meanings(NoteStore notes) const;

    [[nodiscard]] EarlierOrders earlier_orders(NoteStore notes) const;
    // After notes have been written.
    void mark(NoteStore notes, bool has_untyped_numbers) const;
    void set_orders(NoteStore notes, const EarlierOrders& orders) const;

private:
    [[nodiscard]] std::string encode(const EarlierOrders& orders) const;
    [[nodiscard]] EarlierOrders resolve(std::string_view encoded) const;
    void move_between_maps_and_stores(NoteStore notes, std::string_view saved) const;
    void require_same_enumerators(NoteStore notes) const;
    void require_same_choices(NoteStore notes) const;
    void revise_units(const State& state, NoteStore notes) const;

    const Shapes* shapes_;
    const OwnTypes* own_;
    TypeId state_;
    std::vector<std::pair<TypeId, std::string>> structs_;  // Those with an order, and a path to each.
    std::vector<std::string> enumerators_;                 // Of the state, such as "off = 0".
    std::vector<std::string> all_enumerators_;             // Of messages and tables too, such as "Mode.off = 0".
    std::vector<std::string> choices_;                     // Such as "stage = paid", for a field of that name.
    StoreKey key_;
    std::string orders_;  // The entry for a process that has had no other type.
};

}  // namespace tandem::script
