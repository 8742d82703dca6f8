#include "script/notes.hpp"

#include <charconv>

#include "script/values.hpp"

namespace tandem::script {
namespace {

constexpr std::string_view label_of_holes = "(holes)";  // Each place follows, after a space.

}  // namespace

void Extra::set_holes(std::span<const std::uint32_t> holes) {
    if (!holes.empty()) constant = label_of_holes;
    for (const std::uint32_t hole : holes) constant.append(" ").append(std::to_string(hole));
}

std::vector<std::uint32_t> Extra::holes() const {
    std::vector<std::uint32_t> holes;
    if (!constant.starts_with(label_of_holes)) return holes;
    const char* const end = constant.data() + constant.size();
    for (const char* next = constant.data() + label_of_holes.size(); next != end;)
        next = std::from_chars(next + 1, end, holes.emplace_back()).ptr;
    return holes;
}

bool Extra::is_constant() const {
    return !constant.empty() && !constant.starts_with(label_of_holes);
}

NotesByPath decode_notes(std::string_view encoded) {
    NotesByPath notes;
    if (!encoded.empty() && !decode_value(encoded, notes)) throw Malformed();
    return notes;
}

Notes::Cursor::Cursor(Notes& notes, std::string path) : notes_(notes), path_(std::move(path)) {
    if (const auto found = notes.paths.find(path_); found != notes.paths.end()) noted_ = &found->second;
}

Notes::Cursor& Notes::Cursor::within(const description::Type& holder, std::size_t part) {
    for (const auto& [known, cursor] : parts_) {
        if (known == &holder.parts[part]) return *cursor;
    }
    return *parts_.emplace_back(&holder.parts[part], &notes_.at(path_ + step_to(holder, part))).second;
}

NotesAtPath& Notes::Cursor::written() {
    if (noted_ == nullptr) noted_ = &notes_.paths[path_];
    return *noted_;
}

Notes::Cursor::Noted Notes::Cursor::read_object() {
    const std::uint32_t place = objects_++;
    if (noted_ == nullptr) return {};
    const auto id = std::ranges::lower_bound(noted_->ids, place, {}, &PlacedId::place);
    const auto extra = std::ranges::lower_bound(noted_->extras, place, {}, &Extra::place);
    return {id != noted_->ids.end() && id->place == place ? id->id : 0,
            extra != noted_->extras.end() && extra->place == place ? &*extra : nullptr};
}

void Notes::Cursor::write_object(ObjectId id, std::optional<Extra> extra) {
    const std::uint32_t place = objects_++;
    if (id != 0) written().ids.push_back({place, id});
    if (extra) written().extras.emplace_back(std::move(*extra)).place = place;
}

Notes::Cursor::Order* Notes::Cursor::read_order(const description::Type& type) {
    const std::size_t place = structs_++;
    const std::uint32_t number = noted_ == nullptr || place >= noted_->objects.size() ? 0 : noted_->objects[place];
    if (number == 0 || number > noted_->orders.size()) return nullptr;
    const auto [known, is_new] = read_orders_.try_emplace({&type, number});
    if (is_new) {
        const std::vector<std::string>& names = noted_->orders[number - 1];
        known->second.places = places_of(type, names);
        known->second.named = std::ranges::count_if(
            type.parts, [&](const description::Part& field) { return std::ranges::count(names, field.name) != 0; });
    }
    return &known->second;
}

void Notes::Cursor::write_order(const description::Type& type, std::span<const std::uint32_t> places) {
    const std::size_t place = structs_++;
    if (places.empty()) return;
    NotesAtPath& noted = written();
    if (latest_ == nullptr || latest_->first.first != &type || !std::ranges::equal(latest_->first.second, places)) {
        const auto [known, is_new] =
            written_orders_.try_emplace({&type, {places.begin(), places.end()}}, noted.orders.size() + 1);
        latest_ = &*known;
        if (is_new) {
            std::vector<std::string>& names = noted.orders.emplace_back();
            for (const std::uint32_t field : places) names.push_back(type.parts[field].name);
        }
    }
    noted.objects.resize(place);
    noted.objects.push_back(latest_->second);
}

std::vector<std::uint32_t> places_of(const description::Type& type, const std::vector<std::string>& names) {
    std::vector<std::uint32_t> order;
    const auto add = [&](std::size_t place) {
        if (place < type.parts.size() && std::ranges::count(order, place) == 0) order.push_back(place);
    };
    for (const std::string& name : names)
        add(std::ranges::find(type.parts, name, &description::Part::name) - type.parts.begin());
    for (std::size_t place = 0; place < type.parts.size(); ++place) add(place);
    return order;
}

std::string step_to(const description::Type& holder, std::size_t part) {
    if (holder.kind == Kind::tuple) return "." + std::to_string(part);
    return holder.kind == Kind::structure || holder.kind == Kind::variant ? "." + holder.parts[part].name : "";
}

std::vector<ObjectId> ids_in(const NotesByPath& notes) {
    std::vector<ObjectId> all;
    for (const auto& [path, noted] : notes) {
        for (const PlacedId& each : noted.ids) all.push_back(each.id);
        for (const Extra& extra : noted.extras) all.insert(all.end(), extra.ids.begin(), extra.ids.end());
    }
    return all;
}

}  // namespace tandem::script
