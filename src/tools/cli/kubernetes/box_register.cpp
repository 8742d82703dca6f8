#include "tools/cli/kubernetes/box_register.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "tools/cli/boxes.hpp"
#include "tools/cli/kubernetes/manifests.hpp"

namespace tandem::cli::kubernetes {
namespace {

namespace json = boost::json;

std::string fact_key(std::string_view kind, std::size_t number) {
    return fmt::format("{}.{}", kind, number);
}

json::object facts_of(const BoxList& list) {
    json::object facts;
    for (std::size_t number = 0; const BoxAddress& box : list.boxes)
        facts[fact_key("box", number++)] = json::serialize(to_json(box));
    for (const BoxId number : list.removed) facts[fact_key("removed", number)] = "true";
    return facts;
}

}  // namespace

BoxList boxes_in(const json::value& status) {
    BoxList list;
    for (const json::value& box : list_at(status, "boxes")) {
        if (text_at(box, "state") == "removed") list.removed.insert(static_cast<BoxId>(list.boxes.size()));
        list.boxes.push_back(address_of(box));
    }
    return list;
}

BoxList boxes_in(const Map& map) {
    BoxList list;
    for (const Box& box : map.boxes) {
        if (box.state == BoxState::removed) list.removed.insert(static_cast<BoxId>(list.boxes.size()));
        list.boxes.push_back({box.name, box.address, box.port, box.zone});
    }
    return list;
}

BoxRegister::BoxRegister(const ApiServer& api, std::uint64_t cluster_id) : api_(api), name_(register_name(cluster_id)) {
    write({});
}

void BoxRegister::write(const ConfigMap& change) {
    read_ = api_.merge_into_config_map(name_, change);
}

// Other founders may have started with the zone that it first had.
void BoxRegister::note_founder(BoxId number, const BoxAddress& box) {
    const std::string key = fact_key("box", number);
    if (!read_.data.contains(key)) write({.data = {{key, json::serialize(to_json(box))}}});
}

void BoxRegister::note(const BoxList& list) {
    write({.data = facts_of(list)});
}

void BoxRegister::replace_with(const BoxList& current) {
    ConfigMap change{.data = facts_of(current)};
    for (const auto& fact : read_.data) {
        const std::string_view key = fact.key();
        // The pods of 0.7.0 delete the folder of a box that is noted as retired.
        const bool is_of_map = key.starts_with("box.") || key.starts_with("removed.") || key.starts_with("retired.");
        if (!is_of_map || change.data.contains(key)) continue;
        change.data[key] = nullptr;
        change.version = read_.version;
    }
    write(change);
}

void BoxRegister::note_removed(BoxId number) {
    note({.removed = {number}});
}

void BoxRegister::note_first_folder(BoxId number, const std::string& folder_id) {
    if (first_folder(number).empty()) write({.data = {{fact_key("folder", number), folder_id}}});
}

BoxList BoxRegister::list() const {
    BoxList list;
    while (const json::value* const box = read_.data.if_contains(fact_key("box", list.boxes.size()))) {
        const auto number = static_cast<BoxId>(list.boxes.size());
        if (read_.data.contains(fact_key("removed", number))) list.removed.insert(number);
        list.boxes.push_back(address_of(json::parse(box->as_string())));
    }
    return list;
}

std::string BoxRegister::first_folder(BoxId number) const {
    const json::value* const id = read_.data.if_contains(fact_key("folder", number));
    return id == nullptr ? "" : std::string(id->as_string());
}

}  // namespace tandem::cli::kubernetes
