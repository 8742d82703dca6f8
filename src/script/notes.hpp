// What a type cannot say of the objects in one unit, which is a process's plain fields or one entry of a Store: which
// of them are one object, the order of their keys, and what else they have. Notes go by paths of fields' names, and so
// outlast a deploy that converts the unit. package/own.d.ts declares the same structs.
#pragma once

#include <map>
#include <span>

#include "script/plan.hpp"

namespace tandem::script {

// Only an object that can be reached in two ways has one. Zero is none.
using ObjectId = std::uint64_t;

// A place counts the objects of any kind at one path.
struct PlacedId {
    std::uint32_t place = 0;
    ObjectId id = 0;
};
TANDEM_FIELDS(PlacedId, place, id)

struct Extra {
    std::uint32_t place = 0;
    std::uint8_t traits = 0;    // As in engine/interface.h.
    std::string constant;       // Its label, if the object is one of the module's. See constants.hpp.
    std::string undeclared;     // The fields that its type lacks. See untyped.hpp.
    std::vector<ObjectId> ids;  // Within those.
    bool has_numbers = false;   // Likewise. A number may be a member of an enum.
    bool may_be_stale = false;  // A deploy may have converted or dropped those fields in a copy of a wider type.

    // A hook takes only a state of exactly its type, so a further field would pass every hook by at the next release.
    // An array's holes therefore lie in `constant`, as a label that names none.
    void set_holes(std::span<const std::uint32_t> holes);
    [[nodiscard]] std::vector<std::uint32_t> holes() const;
    [[nodiscard]] bool is_constant() const;
};
TANDEM_FIELDS(Extra, place, traits, constant, undeclared, ids, has_numbers, may_be_stale)

struct NotesAtPath {
    std::vector<std::vector<std::string>> orders;
    // For each struct in turn: its order, counted from 1. Zero, and any struct past the end, has the usual one.
    std::vector<std::uint32_t> objects;
    std::vector<PlacedId> ids;
    std::vector<Extra> extras;
};
TANDEM_FIELDS(NotesAtPath, orders, objects, ids, extras)

using NotesByPath = std::map<std::string, NotesAtPath>;

// No bytes stand for no notes. It throws Malformed.
NotesByPath decode_notes(std::string_view encoded);

// Those of one unit, while it is read or written.
class Notes {
public:
    // The objects at one path, which are met one after another. The items of a collection share its path.
    class Cursor {
    public:
        struct Noted {
            ObjectId id = 0;
            const Extra* extra = nullptr;
        };

        struct Order {
            std::vector<std::uint32_t> places;  // Of all the struct's fields.
            std::size_t named = 0;              // The object had so many of the first of those.
            std::uint64_t sample = 0;           // For the reader: an object with just those keys.
        };

        Cursor(Notes& notes, std::string path);
        // For that part of a struct, a variant or a tuple.
        Cursor& within(const description::Type& holder, std::size_t part);

        Noted read_object();
        void write_object(ObjectId id, std::optional<Extra> extra = {});

        // These are for each struct that has more than one field. Null, or no places, stands for the usual order.
        Order* read_order(const description::Type& type);
        void write_order(const description::Type& type, std::span<const std::uint32_t> places);

    private:
        NotesAtPath& written();

        Notes& notes_;
        std::string path_;
        NotesAtPath* noted_ = nullptr;
        std::vector<std::pair<const description::Part*, Cursor*>> parts_;
        std::uint32_t objects_ = 0;
        std::size_t structs_ = 0;
        // This work burns no fuel, so each order is worked out once. A dot in a name can give two types one path.
        using Written = std::map<std::pair<const description::Type*, std::vector<std::uint32_t>>, std::uint32_t>;
        Written written_orders_;
        const Written::value_type* latest_ = nullptr;
        std::map<std::pair<const description::Type*, std::uint32_t>, Order> read_orders_;
    };

    explicit Notes(NotesByPath its_paths = {}) : paths(std::move(its_paths)) {}
    Notes(const Notes&) = delete;
    Notes& operator=(const Notes&) = delete;
    ~Notes() = default;

    Cursor& at(const std::string& path) { return cursors_.try_emplace(path, *this, path).first->second; }
    // For reading. Null if nothing is noted.
    Cursor* start() { return paths.empty() ? nullptr : &at({}); }

    NotesByPath paths;

private:
    std::map<std::string, Cursor> cursors_;
};

// The places of a struct's fields: first those that are named, in that order, and then any that a deploy has added.
std::vector<std::uint32_t> places_of(const description::Type& type, const std::vector<std::string>& names);
inline bool is_passed_over_in_paths(Kind kind) {
    return kind == Kind::optional || kind == Kind::list || kind == Kind::set || kind == Kind::map;
}
// Such as ".total". It is empty for a part of any other type than a struct, a variant or a tuple.
std::string step_to(const description::Type& holder, std::size_t part);
std::vector<ObjectId> ids_in(const NotesByPath& notes);

}  // namespace tandem::script
