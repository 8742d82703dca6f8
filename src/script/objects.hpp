// The objects of one process during one event. As in JavaScript, an object that lies in two places is one object.
//
// Each unit holds a whole typed copy of all that it reaches, so the node can show and convert it without the engine.
// An object that is reached in two ways has an id in the notes of each of its units. An event makes one object for each
// id, and loads the other units of that id only if it must write a change into them. So a Store stays outside the
// engine. A waiting handler keeps only the ids of its objects.
#pragma once

#include <set>
#include <unordered_set>

#include "script/layout.hpp"
#include "script/object_counts.hpp"
#include "script/table_objects.hpp"
#include "script/untyped.hpp"

namespace tandem::script {

class Objects {
public:
    // An object of a table is frozen only so that a write has a line. Each place that is given one keeps its own copy.
    Objects(const Program& program, const Engine& engine, State& state, const Layout& layout,
            const TableObjects& of_tables);
    Objects(const Objects&) = delete;
    Objects& operator=(const Objects&) = delete;
    ~Objects() = default;

    void read_plain_fields(Value process);
    void read_unit(const std::string& name);
    // An object that the script has had stays here until `save`, since it may be changed in place.
    Value get(Store& store, const StoreKey& key);
    void set(Store& store, const StoreKey& key, Value value);
    bool erase(Store& store, const StoreKey& key);
    void clear(Store& store);

    // The id of each object that the handler had, by its number, and the `keys` of `hold`. Call `take_back` next.
    NotesAtPath let_go(std::int64_t handler);
    // Before the plain fields are read. Unless `numbered` is null, each id goes to the object of that number, which is
    // then brought up to date.
    void take_back(const std::vector<PlacedId>& held, const std::vector<Value>* numbered);
    // A save is this, then perhaps `hold`, and then `save`.
    void survey(Value process);
    // Whether the process, or another handler, can reach it.
    [[nodiscard]] bool is_shared(Value object) const;
    void hold(std::int64_t handler, std::vector<std::pair<std::uint32_t, Value>> numbered, NotesAtPath keys);
    void save();
    [[nodiscard]] bool holds_any(std::int64_t handler) const { return notes_.holds_any(handler); }
    [[nodiscard]] bool has_id(Value object) const { return ids_.contains(object); }
    // Those that the survey has met.
    [[nodiscard]] const std::vector<Value>& typed_arrays() const { return typed_arrays_; }
    // An array with the Store's name, the key and the value of each entry that has been read or set.
    [[nodiscard]] Value list_loaded_entries() const;

    // After a hook has run on this state: from now on the objects are those of the later one. `sources` has, for each
    // of its Stores, the earlier one that it was given, or null.
    void pass_to(State& later, const Layout& layout, std::span<Store* const> sources);

    // For the reader and the writer.
    [[nodiscard]] const UsualOrder& usual_order(TypeId type) const;
    // Undefined unless this copy of the object has nothing to add.
    Value find_read(ObjectId id, TypeId type);
    // Returns the object that takes the place of the one that was read.
    Value meet(Notes::Cursor::Noted noted, TypeId type, Value fresh);

    struct Written {
        Value object;
        TypeId type;
        const std::string* constant;
        std::uint32_t traits;
        bool is_wider;  // It has fields that its type does not describe.
        std::vector<std::uint32_t> holes;

        [[nodiscard]] bool needs_extra() const {
            return constant != nullptr || traits != 0 || is_wider || !holes.empty();
        }
    };
    [[nodiscard]] const std::string* label_of_constant(Value object) const;
    [[nodiscard]] std::uint32_t traits_of(Value object) const;
    [[nodiscard]] bool is_surveying() const { return is_surveying_; }
    // In the survey. False if all that the object holds has been counted already.
    bool count(const Written& written, bool is_in_constant);
    WrittenBytes& written_bytes() { return written_bytes_; }
    void need_notes() { needs_notes_ = true; }
    void note(const Written& written, Notes::Cursor& cursor);

private:
    struct Known {
        Value object;
        std::optional<TypeId> type;  // Of the copy that has filled it. An untyped copy gives way to any typed one.
        bool is_empty = false;       // No copy has filled it.
        std::optional<std::size_t> watched;  // Its place in `watched_`.
    };
    // For each undeclared field that may be stale: whether another copy of its object lacks it.
    using Doubts = std::map<Value, bool>;
    struct Unit {
        Store* store;  // Null if it has no type.
        StoreKey key;
        Value value;
        bool had_notes = false;
        NotesByPath orders;  // As the survey has found them, if it had any notes.
    };
    struct Watched {
        Value object;
        ObjectId owner;
        Contents contents;
    };

    void bind(State& state, const Layout& layout);
    [[nodiscard]] std::string name_of(const Store& store, const StoreKey& key) const;
    [[nodiscard]] std::vector<std::string> unloaded_units_of(ObjectId id) const;
    [[nodiscard]] bool lies_elsewhere(ObjectId id) const;
    const Unit* load(const std::string& name);
    Known& know(ObjectId id, const Known& known);
    void add_untyped_fields(const Extra& extra, Value object);
    void add_new_fields(const Known& known, TypeId type, Value fresh);
    void doubt(ObjectId id, TypeId type, Value object);
    void check_doubts(Doubts& doubts, Value object, TypeId type, Value fresh);
    [[nodiscard]] std::set<TypeId> types_in(std::string_view unit, ObjectId id) const;
    void refresh_stale_copies();
    void require_sure_constants() const;
    void load_witnesses(ObjectId id);
    void settle();
    void watch(ObjectId id);
    void follow_loops(ObjectId id);
    void save_loops();
    void rescue(const std::string& name);
    void pull_in(ObjectId id);
    void house(Value object);
    void count_untyped(const Untyped& untyped);
    void describe(const Untyped& untyped, Extra& extra);
    void require_separate_bytes() const;
    void give_ids();
    NotesByPath write_plain_fields(bool takes_notes);
    NotesByPath write(const Unit& unit, bool takes_notes);

    const Program& program_;
    const Engine& engine_;
    const TableObjects& of_tables_;
    State* state_ = nullptr;
    const Layout* layout_ = nullptr;
    Store no_notes_;  // For a class that can hold no object.
    NoteStore notes_{no_notes_};
    std::map<TypeId, UsualOrder> earlier_orders_;

    std::map<std::string, Unit, std::less<>> loaded_;
    std::map<ObjectId, Known> known_;
    std::unordered_map<Value, ObjectId> ids_;
    std::vector<ObjectId> unsettled_;
    std::map<ObjectId, Doubts> doubts_;  // Of some of those.
    // Each object that has a stale copy, and each type as which it was loaded and has not been surveyed since.
    std::set<std::pair<ObjectId, TypeId>> witnesses_;
    bool has_stale_copies_ = false;
    Constants::Unsure unsure_constants_;
    std::vector<const Unit*> unsurveyed_;  // Loaded since the survey began.
    // Each object that also lies in a unit which is not loaded, and all within it that has no id.
    std::vector<Watched> watched_;
    std::unordered_map<Value, ObjectId> owners_;  // Of those within.

    std::map<ObjectId, Loop> own_loops_;  // Of the handler that resumes, until their objects have been loaded.
    // Those of other handlers, each with the serial number of the first entry that it has yet to be told of.
    std::vector<std::pair<Loop, std::uint32_t>> loops_;

    Value process_ = undefined;  // From the survey on.
    bool had_plain_notes_ = false;
    NotesByPath plain_orders_;
    ObjectCounts counts_;
    std::vector<Value> typed_arrays_;  // Among those.
    std::int64_t handler_ = 0;
    std::vector<std::pair<std::uint32_t, Value>> held_;
    NotesAtPath notes_of_held_;
    std::vector<std::pair<Value, Value>> homeless_;  // Each, and the object that stands for its untyped unit.
    WrittenBytes written_bytes_;
    bool is_surveying_ = true;
    bool needs_notes_ = false;  // More than the survey has written.
    bool has_untyped_numbers_ = false;
    bool is_after_hook_ = false;
};

}  // namespace tandem::script
