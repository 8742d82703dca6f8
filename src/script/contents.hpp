// What one object of data holds directly, and the edit that turns one such state of it into another.
#pragma once

#include <optional>
#include <vector>

#include "script/engine.hpp"

namespace tandem::script {

inline bool has_serials(std::uint32_t kind) {
    return kind == engine_map || kind == engine_set;
}

// The values in it stay alive for the rest of the event, so no other can come to have one of their addresses.
struct Contents {
    Contents() = default;
    Contents(const Engine& engine, Value data);

    [[nodiscard]] bool is_still_that_of(const Engine& engine, Value data) const;
    [[nodiscard]] bool has_keys() const { return kind == engine_object || kind == engine_map || kind == engine_set; }
    // How many parts an entry has.
    [[nodiscard]] std::size_t width() const { return kind == engine_object || kind == engine_map ? 2 : 1; }

    std::uint32_t kind = engine_other;
    std::uint32_t traits = 0;
    std::uint32_t next_serial = 0;  // See `serial_at` in engine/interface.h.
    std::vector<Value> parts;       // As `contents_of` in engine/interface.h lists them.
    std::string bytes;              // Of a typed array, which has no parts.
};

// It has only what changed, so that a long list that gains an item costs a journal no more than a short one.
struct Edit {
    // So many items of the later array: those from this place of the earlier one, or else the next of `added`.
    struct Run {
        std::optional<std::uint32_t> from;
        std::uint32_t count = 0;
    };

    std::uint32_t traits = 0;
    std::vector<Run> runs;
    std::vector<Value> removed;  // Keys.
    std::vector<Value> added;    // Items, or each key and then its value.
    std::uint32_t offset = 0;    // Where the bytes go in a typed array.
    std::string bytes;
    bool is_idle = false;  // It changes nothing. A journal does not keep this.
};

// Keys that stay in their order are left in place, since a loop over a Map or a Set may be under way.
// Of the later entries, at most so many of the first have stayed. The rest are added, even if they had been there.
Edit edit_between(const Engine& engine, const Contents& earlier, const Contents& later, std::size_t stayed = SIZE_MAX);
// What has happened to the object since it had these contents, which this brings up to date.
Edit catch_up(const Engine& engine, Contents& contents, Value data);
// Deletes and adds again all but so many of the first entries of a Map or a Set.
void renew_entries(const Engine& engine, Value collection, std::size_t stayed);
// Returns false, and changes nothing, if the edit was made for other contents.
[[nodiscard]] bool apply(const Engine& engine, const Edit& edit, Value data);
void fill(const Engine& engine, Value data, const Contents& contents);
// `bytes` is the size of a typed array.
Value make_empty(const Engine& engine, std::uint32_t kind, std::size_t bytes);

struct Span {
    EngineAddress start = 0;
    std::size_t size = 0;

    [[nodiscard]] std::size_t end() const { return start + size; }
};
Span span_of(const Engine& engine, Value typed_array);
// A typed array with those of the bytes of `base`. Undefined if that lacks them.
Value make_view(const Engine& engine, std::uint32_t kind, Value base, std::size_t offset, std::size_t bytes);

// Whether it is zero or empty throughout, as a field is that a deploy has added.
bool is_blank(const Engine& engine, Value value, std::size_t depth = 32);
// Throws Trap unless `make_empty` and `fill` can make its like. The sentence begins with `what`.
void require_plain(const Engine& engine, Value object, std::string_view what);

// A pattern's match is an array with further properties, which its Contents lack. This puts them into a new object, and
// is undefined for any other data.
Value details_of_match(const Engine& engine, Value data);
void add_details_of_match(const Engine& engine, Value details, Value array);

}  // namespace tandem::script
