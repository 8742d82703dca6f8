#include "script/contents.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

namespace tandem::script {
namespace {

constexpr std::size_t fuel_for_a_copy = 20;
// As QuickJS's JSTypedArrayEnum lists them.
constexpr auto sizes_of_items = std::to_array<std::size_t>({1, 1, 1, 2, 2, 4, 4, 8, 8, 4, 8});

// Two equal strings or bigints may lie in different places, and a whole number has two forms.
bool is_same(const Engine& engine, Value one, Value other) {
    if (one == other || is_object(one) || has_tag(one, engine_tag_name) || one == hole) return one == other;
    const bool are_small = has_tag(one, engine_tag_int) && has_tag(other, engine_tag_int);
    return !are_small && engine(tandem_engine_is_same, one, other) != 0;
}

// Where each item lies in an array.
class Places {
public:
    Places(const Engine& engine, const std::vector<Value>& items, bool of_objects) : engine_(engine) {
        for (std::size_t place = 0; place < items.size(); ++place) {
            if (is_object(items[place]) == of_objects) sorted_.emplace_back(key_of(items[place]), place);
        }
        engine.burn(2 * sorted_.size());
        std::ranges::sort(sorted_);
    }

    // The first from that place on, or else the first of all. It may be that of another item with the same hash.
    [[nodiscard]] std::size_t find(Value item, std::size_t from) const {
        const std::uint64_t key = key_of(item);
        for (const std::size_t start : {from, std::size_t{0}}) {
            const auto found = std::ranges::lower_bound(sorted_, std::pair(key, start));
            if (found != sorted_.end() && found->first == key) return found->second;
        }
        return SIZE_MAX;
    }

private:
    [[nodiscard]] std::uint64_t key_of(Value item) const {
        const std::uint32_t kind = is_object(item) ? std::uint32_t{engine_other} : engine_.kind_of(item);
        if (kind == engine_number) return std::bit_cast<std::uint64_t>(engine_.number_of(item));
        return kind == engine_other ? item : std::hash<std::string>()(engine_.text_of(item));
    }

    const Engine& engine_;
    std::vector<std::pair<std::uint64_t, std::size_t>> sorted_;
};

void edit_entries(const Engine& engine, const Contents& earlier, const Contents& later, std::size_t stayed,
                  Edit& edit) {
    const std::size_t width = later.width();
    const auto end =
        later.parts.begin() + static_cast<std::ptrdiff_t>(std::min(stayed, later.parts.size() / width) * width);
    auto next = later.parts.begin();
    for (std::size_t place = 0; place < earlier.parts.size(); place += width) {
        if (next == end || !is_same(engine, earlier.parts[place], *next)) {
            edit.removed.push_back(earlier.parts[place]);
            continue;
        }
        if (width == 2 && !is_same(engine, earlier.parts[place + 1], next[1]))
            edit.added.insert(edit.added.end(), next, next + 2);
        next += static_cast<std::ptrdiff_t>(width);
    }
    edit.added.insert(edit.added.end(), next, later.parts.end());
    edit.is_idle = edit.removed.empty() && edit.added.empty();
}

void edit_items(const Engine& engine, const std::vector<Value>& earlier, const std::vector<Value>& later, Edit& edit) {
    constexpr std::size_t few = 8;  // So many items are not worth a search.
    const auto same = [&](Value one, Value other) { return is_same(engine, one, other); };
    const std::size_t head = std::ranges::mismatch(earlier, later, same).in1 - earlier.begin();
    const auto skipped = static_cast<std::ptrdiff_t>(head);
    const std::size_t tail =
        std::mismatch(earlier.rbegin(), earlier.rend() - skipped, later.rbegin(), later.rend() - skipped, same).first -
        earlier.rbegin();
    const std::size_t end = later.size() - tail;
    const bool is_long = std::min(earlier.size() - tail, end) > head + few;
    std::array<std::optional<Places>, 2> places;
    std::size_t from = head;
    const auto is_at = [&](std::size_t place, Value item) {
        return place < earlier.size() && same(earlier[place], item);
    };
    // An item that is not where it was has most often moved by one, as in a queue.
    const auto find = [&](Value item) -> std::optional<std::size_t> {
        for (const std::size_t near : {from, from + 1, from - 1}) {
            if (is_at(near, item)) return near;
        }
        if (!is_object(item) && !is_long) return std::nullopt;
        std::optional<Places>& its = places.at(is_object(item) ? 1 : 0);
        if (!its) its.emplace(engine, earlier, is_object(item));
        const std::size_t place = its->find(item, from);
        return is_at(place, item) ? std::optional(place) : std::nullopt;
    };
    const auto add_run = [&](std::optional<std::size_t> start, std::size_t count) {
        const Edit::Run* const last = edit.runs.empty() ? nullptr : &edit.runs.back();
        if (last == nullptr || (last->from ? start != *last->from + last->count : start.has_value()))
            edit.runs.push_back({start, 0});
        edit.runs.back().count += count;
    };
    if (head > 0) add_run(0, head);
    for (std::size_t place = head; place < end; ++place) {
        const std::optional<std::size_t> found = find(later[place]);
        add_run(found, 1);
        if (!found) edit.added.push_back(later[place]);
        from = found.value_or(from) + 1;
    }
    if (tail > 0) add_run(earlier.size() - tail, tail);
    edit.is_idle = head == earlier.size() && head == later.size();
}

void edit_bytes(std::string_view earlier, std::string_view later, Edit& edit) {
    if (earlier.size() != later.size()) throw Trap("a typed array that is shared has changed its length");
    edit.offset = std::ranges::mismatch(earlier, later).in1 - earlier.begin();
    std::size_t end = later.size();
    while (end > edit.offset && earlier[end - 1] == later[end - 1]) --end;
    edit.bytes = later.substr(edit.offset, end - edit.offset);
    edit.is_idle = edit.bytes.empty();
}

bool apply_runs(const Engine& engine, const Edit& edit, Value array) {
    const Contents earlier(engine, array);
    std::size_t added = 0;
    for (const auto& [from, count] : edit.runs) {
        if (from && *from + std::size_t{count} > earlier.parts.size()) return false;
        if (!from) added += count;
    }
    if (added != edit.added.size() || !edit.removed.empty()) return false;
    auto next = edit.added.begin();
    std::uint32_t place = 0;
    for (const auto& [from, count] : edit.runs) {
        for (std::uint32_t done = 0; done < count && from != place; ++done) {
            const Value item = from ? earlier.parts[*from + done] : *next++;
            engine(tandem_engine_put, array, tagged(engine_tag_int, place + done), item);
        }
        place += count;
    }
    if (place < earlier.parts.size()) engine(tandem_engine_remove, array, tagged(engine_tag_int, place));
    return true;
}

bool apply_entries(const Engine& engine, const Edit& edit, Value data, std::uint32_t kind) {
    const std::size_t width = kind == engine_set ? 1 : 2;
    const auto is_key = [&](Value key) { return has_tag(key, engine_tag_name) == (kind == engine_object); };
    bool fits = edit.runs.empty() && edit.added.size() % width == 0 && std::ranges::all_of(edit.removed, is_key);
    for (std::size_t place = 0; fits && place < edit.added.size(); place += width) fits = is_key(edit.added[place]);
    if (!fits) return false;
    for (const Value key : edit.removed) engine(tandem_engine_remove, data, key);
    for (std::size_t place = 0; place < edit.added.size(); place += width)
        engine(tandem_engine_put, data, edit.added[place], edit.added[place + width - 1]);
    return true;
}

bool apply_bytes(const Engine& engine, const Edit& edit, Value array) {
    const std::uint64_t bytes = engine(tandem_engine_bytes_of, array);
    if (edit.offset + edit.bytes.size() > bytes >> 32U || !edit.added.empty()) return false;
    engine.machine().write(static_cast<EngineAddress>(bytes) + edit.offset, edit.bytes);
    return true;
}

}  // namespace

Contents::Contents(const Engine& engine, Value data)
    : kind(engine.kind_of(data)), traits(engine(tandem_engine_traits_of, data)) {
    if (has_serials(kind)) next_serial = engine(tandem_engine_serial_at, data, UINT32_MAX);
    const std::string_view listed = engine.bytes_at(engine(tandem_engine_contents_of, data, /*keeps=*/1));
    engine.burn(fuel_for_a_copy + listed.size() / machine_bytes_for_a_unit_of_fuel);
    if (kind >= engine_typed_array) {
        bytes = listed;
    } else if (!listed.empty()) {
        parts.resize(listed.size() / sizeof(Value));
        std::memcpy(parts.data(), listed.data(), listed.size());
    }
}

bool Contents::is_still_that_of(const Engine& engine, Value data) const {
    if (engine(tandem_engine_traits_of, data) != traits) return false;
    if (has_serials(kind) && engine(tandem_engine_serial_at, data, UINT32_MAX) != next_serial) return false;
    const std::string_view listed = engine.bytes_at(engine(tandem_engine_contents_of, data, /*keeps=*/0));
    engine.burn(listed.size() / machine_bytes_for_a_unit_of_fuel);
    if (kind >= engine_typed_array) return listed == bytes;
    return listed == std::string_view(reinterpret_cast<const char*>(parts.data()), parts.size() * sizeof(Value));
}

Edit edit_between(const Engine& engine, const Contents& earlier, const Contents& later, std::size_t stayed) {
    if (earlier.kind != later.kind) throw Trap("an object that is shared is now of two different kinds");
    engine.burn(fuel_for_a_copy + earlier.parts.size() + later.parts.size());
    Edit edit{.traits = later.traits};
    if (later.has_keys()) {
        edit_entries(engine, earlier, later, stayed, edit);
    } else if (later.kind == engine_array) {
        edit_items(engine, earlier.parts, later.parts, edit);
    } else if (later.kind == engine_date) {
        edit.added = later.parts;
        edit.is_idle = !earlier.parts.empty() && is_same(engine, earlier.parts[0], later.parts[0]);
    } else {
        edit_bytes(earlier.bytes, later.bytes, edit);
    }
    edit.is_idle &= earlier.traits == later.traits;
    return edit;
}

Edit catch_up(const Engine& engine, Contents& contents, Value data) {
    const Contents earlier = std::exchange(contents, Contents(engine, data));
    const std::size_t stayed =
        has_serials(earlier.kind) ? engine(tandem_engine_count_entries_before, data, earlier.next_serial) : SIZE_MAX;
    return edit_between(engine, earlier, contents, stayed);
}

void renew_entries(const Engine& engine, Value collection, std::size_t stayed) {
    const Contents contents(engine, collection);
    std::ignore = apply(engine, edit_between(engine, contents, contents, stayed), collection);
}

bool apply(const Engine& engine, const Edit& edit, Value data) {
    const std::uint32_t kind = engine.kind_of(data);
    if (kind < engine_object) return false;
    const std::uint32_t traits = engine(tandem_engine_traits_of, data);
    if (traits != 0) engine(tandem_engine_set_traits, data, 0);
    bool fits = false;
    if (kind == engine_date) {
        fits = edit.added.size() == 1 && engine.kind_of(edit.added[0]) == engine_number;
        if (fits) engine(tandem_engine_put, data, undefined, edit.added[0]);
    } else if (kind >= engine_typed_array) {
        fits = apply_bytes(engine, edit, data);
    } else {
        fits = kind == engine_array ? apply_runs(engine, edit, data) : apply_entries(engine, edit, data, kind);
    }
    if (const std::uint32_t now = fits ? edit.traits : traits; now != 0) engine(tandem_engine_set_traits, data, now);
    return fits;
}

void fill(const Engine& engine, Value data, const Contents& contents) {
    if (!apply(engine, edit_between(engine, Contents(engine, data), contents), data))
        throw Trap("an object that is shared cannot take what was stored of it");
}

Value make_empty(const Engine& engine, std::uint32_t kind, std::size_t bytes) {
    if (kind == engine_object) return engine(tandem_engine_new_object, undefined);
    if (kind == engine_date) return engine(tandem_engine_new_date, 0);
    if (kind < engine_typed_array) return engine(tandem_engine_new_collection, kind);
    const std::size_t length = bytes / sizes_of_items.at(kind - engine_typed_array);
    return Engine::checked(engine(tandem_engine_new_typed_array, kind, length));
}

Span span_of(const Engine& engine, Value typed_array) {
    const std::uint64_t bytes = engine(tandem_engine_bytes_of, typed_array);
    return {static_cast<EngineAddress>(bytes), bytes >> 32U};
}

Value make_view(const Engine& engine, std::uint32_t kind, Value base, std::size_t offset, std::size_t bytes) {
    if (engine.kind_of(base) < engine_typed_array || offset + bytes > span_of(engine, base).size) return undefined;
    const std::size_t length = bytes / sizes_of_items.at(kind - engine_typed_array);
    return Engine::checked(engine(tandem_engine_new_view, kind, base, offset, length));
}

Value details_of_match(const Engine& engine, Value data) {
    if (engine.kind_of(data) != engine_array || engine(tandem_engine_is_bare, data) != 0) return undefined;
    const Value input = engine.get(data, "input");
    if (input == undefined) return undefined;
    const Value details = engine(tandem_engine_new_object, undefined);
    for (const std::string_view name : {"index", "input", "groups", "indices"}) {
        const Value value = engine.get(data, name);
        if (value != undefined || name == "groups") engine(tandem_engine_define, details, engine.name(name), value);
    }
    return details;
}

void add_details_of_match(const Engine& engine, Value details, Value array) {
    const std::uint32_t traits = engine(tandem_engine_traits_of, array);
    engine(tandem_engine_set_traits, array, 0);
    const std::vector<Value> parts = Contents(engine, details).parts;
    for (std::size_t place = 0; place + 1 < parts.size(); place += 2)
        engine(tandem_engine_define, array, static_cast<EngineName>(parts[place]), engine.keep(parts[place + 1]));
    engine(tandem_engine_set_traits, array, traits);
}

bool is_blank(const Engine& engine, Value value, std::size_t depth) {
    const std::uint32_t kind = engine.kind_of(value);
    if (kind == engine_number) return engine.number_of(value) == 0;
    if (kind == engine_string) return engine.text_of(value).empty();
    if (kind == engine_bigint) return engine.text_of(value) == "0";
    if (!is_object(value)) return value != tagged(engine_tag_bool, 1);
    if (kind < engine_object || depth == 0) return false;
    const Contents contents(engine, value);
    if (kind != engine_object && kind != engine_date) return contents.parts.empty() && contents.bytes.empty();
    return std::ranges::all_of(contents.parts, [&](Value part) {
        return has_tag(part, engine_tag_name) || is_blank(engine, part, depth - 1);
    });
}

void require_plain(const Engine& engine, Value object, std::string_view what) {
    const char* const found = engine.kind_of(object) < engine_object           ? "a function, a promise or the like"
                              : engine(tandem_engine_is_of_class, object) != 0 ? "an object of a class"
                              : engine(tandem_engine_hides_some, object) != 0
                                  ? "an object with a getter or a hidden property"
                                  : nullptr;
    if (found != nullptr) throw Trap(std::string(what).append(" must be plain data, but holds ").append(found));
}

}  // namespace tandem::script
