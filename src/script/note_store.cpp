#include "script/note_store.hpp"

#include <charconv>

namespace tandem::script {
namespace {

constexpr unsigned bits_of_a_letter = 6;
constexpr std::string_view no_notes("\0", 1);

// The count of its digits comes first, so that texts have the order of their numbers, and none begins with another.
std::string spell_id(std::uint64_t number) {
    std::string digits;
    for (; number != 0; number >>= bits_of_a_letter)
        digits.insert(digits.begin(), static_cast<char>('0' + number % (1U << bits_of_a_letter)));
    return static_cast<char>('0' + digits.size()) + digits;
}

ObjectId id_at_start_of(std::string_view text) {
    ObjectId id = 0;
    for (const char digit : text.substr(1, text.at(0) - '0')) id = id << bits_of_a_letter | (digit - '0');
    return id;
}

std::string_view after_id(std::string_view text) {
    return text.substr(1 + text.at(0) - '0');
}

StoreKey key_for(char kind, ObjectId id, std::string_view rest = {}) {
    return {0, (kind + spell_id(id)).append(rest)};
}

Loop loop_in(const StoreKey& key, std::string_view notes) {
    const std::string_view both = std::string_view(key.text).substr(1);
    const ObjectId id = id_at_start_of(both);
    const auto handler = static_cast<std::int64_t>(id_at_start_of(after_id(both)));
    return {id, handler, decode_notes(notes)[""].objects.at(0)};
}

std::vector<ObjectId> stale_ids_in(const NotesByPath& notes) {
    std::vector<ObjectId> stale;
    for (const auto& [path, noted] : notes) {
        for (const Extra& extra : noted.extras) {
            const auto placed = std::ranges::lower_bound(noted.ids, extra.place, {}, &PlacedId::place);
            if (extra.may_be_stale && placed != noted.ids.end()) stale.push_back(placed->id);
        }
    }
    return stale;
}

}  // namespace

std::string NoteStore::unit_name(std::string_view store, const StoreKey& key) {
    return std::string(store).append("/").append(key.number == 0 ? key.text : std::to_string(key.number));
}

StoreKey NoteStore::key_of(std::string_view unit, bool is_text) {
    const std::string_view text = unit.substr(unit.find('/') + 1);
    if (is_text) return {0, std::string(text)};
    StoreKey key;
    std::from_chars(text.data(), text.data() + text.size(), key.number);
    return key;
}

auto NoteStore::with_prefix(std::string prefix) const {
    const auto first = entries_->lower_bound({0, prefix});
    ++prefix.back();
    return std::ranges::subrange(first, entries_->lower_bound({0, prefix}));
}

bool NoteStore::has_prefix(std::string_view prefix) const {
    const auto first = entries_->lower_bound({0, std::string(prefix)});
    return first != entries_->end() && first->first.text.starts_with(prefix);
}

NotesByPath NoteStore::find(std::string_view unit) const {
    if (entries_->empty()) return {};
    const auto found = entries_->find({0, std::string(unit)});
    return found == entries_->end() ? NotesByPath() : decode_notes(found->second);
}

void NoteStore::keep(std::string_view unit, const NotesByPath& notes) {
    if (entries_->empty() && notes.empty()) return;
    StoreKey key{0, std::string(unit)};
    const auto found = entries_->find(key);
    const std::string_view earlier = found == entries_->end() ? std::string_view() : found->second;
    std::string encoded = notes.empty() ? std::string() : encode_value(notes);
    if (encoded == earlier) return;
    if (unit != plain_fields) {
        const NotesByPath replaced = decode_notes(earlier);
        for (const ObjectId id : ids_in(replaced)) entries_->erase(key_for('#', id, unit));
        for (const ObjectId id : stale_ids_in(replaced)) entries_->erase(key_for('?', id, unit));
        for (const ObjectId id : stale_ids_in(notes)) entries_->try_emplace(key_for('?', id, unit), no_notes);
        for (const ObjectId id : ids_in(notes)) entries_->try_emplace(key_for('#', id, unit), no_notes);
    }
    if (notes.empty()) {
        entries_->erase(found);
    } else {
        entries_->insert_or_assign(std::move(key), std::move(encoded));
    }
}

void NoteStore::forget_store(std::string_view store) {
    const std::string start = unit_name(store, {});
    const auto units = with_prefix(start);
    entries_->erase(units.begin(), units.end());
    for (const char* const kind : {"#", "?"}) {
        const auto index = with_prefix(kind);
        for (auto each = index.begin(); each != index.end();) {
            const std::string_view unit = after_id(std::string_view(each->first.text).substr(1));
            each = unit.starts_with(start) ? entries_->erase(each) : std::next(each);
        }
    }
}

std::vector<std::string> NoteStore::units_in(std::string_view store) const {
    std::vector<std::string> units;
    for (const auto& [key, notes] : with_prefix(unit_name(store, {}))) units.push_back(key.text);
    return units;
}

std::vector<std::string> NoteStore::units() const {
    std::vector<std::string> units;
    for (const auto& [key, notes] : *entries_) {
        if (key.text.find_first_of("#?&%^=!") != 0) units.push_back(key.text);
    }
    return units;
}

bool NoteStore::any_unit_of(ObjectId id, const std::function<bool(std::string_view)>& holds) const {
    const StoreKey start = key_for('#', id);
    for (auto each = entries_->lower_bound(start); each != entries_->end(); ++each) {
        const std::string_view key = each->first.text;
        if (!key.starts_with(start.text)) break;
        if (holds(key.substr(start.text.size()))) return true;
    }
    return false;
}

ObjectId NoteStore::last_id() const {
    ObjectId last = 0;
    for (const char* const kind : {"#", "%"}) {
        if (const auto all = with_prefix(kind); !all.empty())
            last = std::max(last, id_at_start_of(std::string_view(std::prev(all.end())->first.text).substr(1)));
    }
    return last;
}

bool NoteStore::is_held(ObjectId id) const {
    return has_prefix(key_for('%', id).text);
}

bool NoteStore::has_stale_copy(ObjectId id) const {
    return has_prefix(key_for('?', id).text);
}

bool NoteStore::holds_any(std::int64_t handler) const {
    return entries_->contains(key_for('&', handler));
}

std::vector<ObjectId> NoteStore::held_or_stale() const {
    std::vector<ObjectId> ids;
    for (const char* const kind : {"%", "?"}) {
        for (const auto& [key, notes] : with_prefix(kind)) {
            const ObjectId id = id_at_start_of(std::string_view(key.text).substr(1));
            if (ids.empty() || ids.back() != id) ids.push_back(id);
        }
    }
    return ids;
}

bool NoteStore::has_lost_held_object() const {
    if (!is_any_held()) return false;
    std::vector<ObjectId> in_plain_fields = ids_in(find(plain_fields));
    std::ranges::sort(in_plain_fields);
    return std::ranges::any_of(with_prefix("%"), [&](const auto& entry) {
        const ObjectId id = id_at_start_of(std::string_view(entry.first.text).substr(1));
        return !std::ranges::binary_search(in_plain_fields, id) && !has_prefix(key_for('#', id).text);
    });
}

void NoteStore::hold(std::int64_t handler, NotesAtPath held) {
    if (held.ids.empty()) return;
    const std::string name = spell_id(handler);
    for (const PlacedId& each : held.ids) entries_->try_emplace(key_for('%', each.id, name), no_notes);
    NotesByPath notes;
    notes[""] = std::move(held);
    entries_->insert_or_assign(key_for('&', handler), encode_value(notes));
}

NotesAtPath NoteStore::let_go(std::int64_t handler) {
    const auto list = entries_->extract(key_for('&', handler));
    if (list.empty()) return {};
    const std::string name = spell_id(handler);
    NotesAtPath held = std::move(decode_notes(list.mapped())[""]);
    for (const PlacedId& each : held.ids) entries_->erase(key_for('%', each.id, name));
    return held;
}

std::vector<Loop> NoteStore::loops_over(ObjectId id) const {
    std::vector<Loop> loops;
    for (const auto& [key, notes] : with_prefix(key_for('^', id).text)) loops.push_back(loop_in(key, notes));
    return loops;
}

void NoteStore::keep(const Loop& loop) {
    NotesByPath notes;
    notes[""].objects.push_back(loop.stayed);
    entries_->insert_or_assign(key_for('^', loop.id, spell_id(loop.handler)), encode_value(notes));
}

std::optional<Loop> NoteStore::take_loop(ObjectId id, std::int64_t handler) {
    const auto entry = entries_->extract(key_for('^', id, spell_id(handler)));
    return entry.empty() ? std::nullopt : std::optional(loop_in(entry.key(), entry.mapped()));
}

void NoteStore::forget_handlers() {
    if (!is_any_held()) return;
    for (const std::string& unit : units_in(untyped)) keep(unit, {});
    for (const char* const kind : {"&", "%", "^"}) {
        const auto all = with_prefix(kind);
        entries_->erase(all.begin(), all.end());
    }
}

void NoteStore::copy_holds_to(NoteStore& other) const {
    for (const char* const kind : {"&", "%", "^", "!"}) {
        const auto all = with_prefix(kind);
        other.entries_->insert(all.begin(), all.end());
    }
}

}  // namespace tandem::script
