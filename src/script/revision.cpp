#include "script/revision.hpp"

#include <deque>
#include <set>

#include "script/transcribing.hpp"
#include "script/untyped.hpp"

namespace tandem::script {
namespace {

constexpr TypeId untyped = UINT32_MAX;

// Whether a value that was read as either type may not fit the other. It passes over the fields that only one has.
bool may_clash(const Shapes& shapes, TypeId one, TypeId other, std::set<std::pair<TypeId, TypeId>>& seen) {
    if (one == other || !seen.emplace(one, other).second) return false;
    // A copy with no type gives way to any other of its kind.
    if (one == untyped || other == untyped) return shapes[std::min(one, other)].type.kind != Kind::structure;
    const description::Type& first = shapes[one].type;
    const description::Type& second = shapes[other].type;
    if (first.kind != second.kind || shapes[one].form != shapes[other].form) return true;
    const bool is_struct = first.kind == Kind::structure;
    if (!is_struct && (first.parts.empty() || first.parts.size() != second.parts.size()))
        return !shapes.are_alike(one, other);
    for (std::size_t place = 0; place < first.parts.size(); ++place) {
        const auto match = is_struct
                               ? std::ranges::find(second.parts, first.parts[place].name, &description::Part::name)
                               : second.parts.begin() + static_cast<std::ptrdiff_t>(place);
        if (match != second.parts.end() && may_clash(shapes, first.parts[place].type, match->type, seen)) return true;
    }
    return false;
}

struct Unit {
    std::string name;
    std::size_t bytes = 0;
};

// Each batch is far within what one event can load.
Revision::Batches in_batches(const std::vector<std::vector<const Unit*>>& groups) {
    constexpr std::size_t most_bytes = 32 << 10;
    Revision::Batches batches;
    std::size_t bytes = 0;
    for (const std::vector<const Unit*>& group : groups) {
        if (batches.empty() || bytes > most_bytes) {
            batches.emplace_back();
            bytes = 0;
        }
        for (const Unit* const unit : group) {
            if (unit->name == NoteStore::plain_fields) continue;  // Every event loads them.
            batches.back().push_back(unit->name);
            bytes += unit->bytes;
        }
    }
    return batches;
}

class Search {
public:
    Search(const Shapes& shapes, const State& state, NoteStore notes) : shapes_(shapes), state_(state) {
        for (std::string& name : notes.units()) {
            const std::size_t bytes = notes.entries().at({0, name}).size();
            Notes its(notes.find(name));
            const auto is_telling = [](const auto& each) {
                return !each.second.ids.empty() || !each.second.extras.empty();
            };
            if (std::ranges::any_of(its.paths, is_telling))
                look_into(units_.emplace_back(Unit{std::move(name), bytes}), its);
        }
    }

    [[nodiscard]] Revision::Batches to_rewrite() const { return in_batches(to_rewrite_); }

    [[nodiscard]] Revision::Batches to_try() const {
        std::map<std::pair<TypeId, TypeId>, bool> known;
        std::vector<std::vector<const Unit*>> groups;
        for (const auto& [id, copies] : copies_) {
            bool is_doubtful = false;
            for (auto one = copies.begin(); one != copies.end(); ++one) {
                for (auto other = std::next(one); other != copies.end(); ++other) {
                    const auto [found, is_new] = known.try_emplace({one->first, other->first});
                    std::set<std::pair<TypeId, TypeId>> seen;
                    if (is_new) found->second = may_clash(shapes_, one->first, other->first, seen);
                    is_doubtful |= found->second;
                }
            }
            if (!is_doubtful) continue;
            groups.emplace_back();
            for (const auto& [type, unit] : copies) groups.back().push_back(unit);
        }
        return in_batches(groups);
    }

private:
    void look_into(Unit& unit, Notes& notes) {
        for (const auto& [path, noted] : notes.paths) {
            for (const Extra& extra : noted.extras) {
                for (const ObjectId id : extra.ids) copies_[id].try_emplace(untyped, &unit);
            }
        }
        Notes unused;
        const MeetObject meet = [&](TypeId type, Notes::Cursor::Noted noted) { note(unit, type, noted); };
        if (const Store* const store = state_.find_store(NoteStore::store_of(unit.name))) {
            const auto entry = store->entries.find(NoteStore::key_of(unit.name, has_text_keys(shapes_, *store)));
            if (entry == store->entries.end()) return;
            unit.bytes += entry->second.size();
            ValueReader reader(shapes_, entry->second, ValueReader::Purpose::skipping);
            transcribe(shapes_, reader, shapes_[store->type].type.parts[1].type, notes.at({}), unused.at({}), meet);
        } else if (unit.name == NoteStore::plain_fields) {
            const description::Type& root = shapes_[state_.type].type;
            ValueReader reader(shapes_, state_.fields, ValueReader::Purpose::skipping);
            for (std::size_t place = 0; place < state_.field_count(shapes_); ++place) {
                transcribe(shapes_, reader, root.parts[place].type, notes.at({}).within(root, place),
                           unused.at({}).within(root, place), meet);
            }
        }
    }

    void note(const Unit& unit, TypeId type, Notes::Cursor::Noted noted) {
        if (noted.id != 0) copies_[noted.id].try_emplace(type, &unit);
        if (noted.extra == nullptr || noted.extra->undeclared.empty()) return;
        if (!to_rewrite_.empty() && to_rewrite_.back().front() == &unit) return;
        const auto is_declared = [&](std::string_view name) {
            return std::ranges::count(shapes_[type].type.parts, name, &description::Part::name) != 0;
        };
        if (std::ranges::any_of(Untyped::names_of_fields(*noted.extra), is_declared)) to_rewrite_.push_back({&unit});
    }

    const Shapes& shapes_;
    const State& state_;
    std::deque<Unit> units_;
    std::vector<std::vector<const Unit*>> to_rewrite_;
    // One of each type. That with none comes first, since only then does its kind count.
    std::map<ObjectId, std::map<TypeId, const Unit*, std::greater<>>> copies_;
};

}  // namespace

Revision::Revision(const Shapes& shapes, const State& state, NoteStore notes) {
    const Search search(shapes, state, notes);
    to_rewrite = search.to_rewrite();
    to_try = search.to_try();
}

}  // namespace tandem::script
