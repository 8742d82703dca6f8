// The Store in which a process keeps its notes. Its entries outlast deploys, and a key's first letter says what it is:
//
//   "/", "orders/a"  The notes of the plain fields, and of that entry of a Store.
//   "@/" id          An object that only waiting handlers still have. It is a unit with no type.
//   "#" id unit      The index: that unit has the object. Every event loads the plain fields, so they are left out.
//   "?" id unit      Likewise, for a copy whose undeclared fields may be stale (Extra::may_be_stale).
//   "&" handler      The id of each object that the handler shares, by the number that its journal gives it. Its
//                    `objects` and `orders` have the keys of those that the handler made. See Sharing::list_keys.
//   "%" id handler   The same, the other way round.
//   "^" id handler   The handler waits within a loop over that Map or Set. See Loop.
//   "=" and "!"      See layout.hpp.
#pragma once

#include "script/state.hpp"

namespace tandem::script {

// A loop visits an entry anew if that has been deleted and added again, which the contents need not show.
struct Loop {
    ObjectId id = 0;
    std::int64_t handler = 0;
    std::uint32_t stayed = 0;  // So many of the first entries have been there since the handler began to wait.
};

class NoteStore {
public:
    static constexpr std::string_view plain_fields = "/";
    static constexpr std::string_view untyped = "@";

    explicit NoteStore(Store& store) : entries_(&store.entries) {}

    static std::string unit_name(std::string_view store, const StoreKey& key);
    static std::string_view store_of(std::string_view unit) { return unit.substr(0, unit.find('/')); }
    static StoreKey key_of(std::string_view unit, bool is_text);

    [[nodiscard]] NotesByPath find(std::string_view unit) const;
    void keep(std::string_view unit, const NotesByPath& notes);
    void forget_store(std::string_view store);
    // Those that have notes: of one Store, or of all.
    [[nodiscard]] std::vector<std::string> units_in(std::string_view store) const;
    [[nodiscard]] std::vector<std::string> units() const;

    // Whether it holds for some unit that has the object. It must not change the index.
    [[nodiscard]] bool any_unit_of(ObjectId id, const std::function<bool(std::string_view unit)>& holds) const;
    // No unit in the index, and no handler, has a greater one.
    [[nodiscard]] ObjectId last_id() const;

    [[nodiscard]] bool has_untyped_units() const { return has_prefix(untyped); }
    [[nodiscard]] bool has_stale_copies() const { return has_prefix("?"); }
    [[nodiscard]] bool has_stale_copy(ObjectId id) const;

    [[nodiscard]] bool is_any_held() const { return has_prefix("%"); }
    [[nodiscard]] bool is_held(ObjectId id) const;
    [[nodiscard]] bool holds_any(std::int64_t handler) const;
    [[nodiscard]] std::vector<ObjectId> held_or_stale() const;
    // Whether a handler has one that lies in no unit.
    [[nodiscard]] bool has_lost_held_object() const;
    void hold(std::int64_t handler, NotesAtPath held);
    NotesAtPath let_go(std::int64_t handler);
    [[nodiscard]] bool has_loops() const { return has_prefix("^"); }
    [[nodiscard]] std::vector<Loop> loops_over(ObjectId id) const;
    void keep(const Loop& loop);
    std::optional<Loop> take_loop(ObjectId id, std::int64_t handler);
    void forget_handlers();
    // Gives another state's Store all but the units and the layout.
    void copy_holds_to(NoteStore& other) const;

    [[nodiscard]] Store::Entries& entries() const { return *entries_; }

private:
    [[nodiscard]] auto with_prefix(std::string prefix) const;
    [[nodiscard]] bool has_prefix(std::string_view prefix) const;

    Store::Entries* entries_;
};

}  // namespace tandem::script
