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

void add_facts_of_box(json::object& facts, std::size_t number, const BoxAddress& box, bool is_removed) {
    facts[fact_key("box", number)] = json::serialize(to_json(box));
    if (is_removed) facts[fact_key("removed", number)] = "true";
}

}  // namespace

BoxRegister::BoxRegister(const ApiServer& api, std::uint64_t cluster_id) : api_(api), name_(register_name(cluster_id)) {
    write({});
}

void BoxRegister::write(const json::object& facts) {
    facts_ = api_.merge_into_config_map(name_, {.data = facts}).data;
}

// Other founders may have started with the zone that it first had.
void BoxRegister::note_founder(BoxId number, const BoxAddress& box) {
    if (!facts_.contains(fact_key("box", number))) write({{fact_key("box", number), json::serialize(to_json(box))}});
}

void BoxRegister::note_boxes_of(const json::value& status) {
    json::object facts;
    for (const json::value& box : list_at(status, "boxes"))
        add_facts_of_box(facts, count_at(box, "id"), address_of(box), text_at(box, "state") == "removed");
    write(facts);
}

void BoxRegister::note_boxes_of(const Map& map) {
    json::object facts;
    for (std::size_t number = 0; const Box& box : map.boxes)
        add_facts_of_box(facts, number++, {box.name, box.address, box.port, box.zone}, box.state == BoxState::removed);
    write(facts);
}

void BoxRegister::note_retired(BoxId number) {
    write({{fact_key("removed", number), "true"}, {fact_key("retired", number), "true"}});
}

void BoxRegister::note_first_folder(BoxId number, const std::string& folder_id) {
    if (first_folder(number).empty()) write({{fact_key("folder", number), folder_id}});
}

std::vector<BoxAddress> BoxRegister::boxes() const {
    std::vector<BoxAddress> boxes;
    while (const json::value* const box = facts_.if_contains(fact_key("box", boxes.size())))
        boxes.push_back(address_of(json::parse(box->as_string())));
    return boxes;
}

bool BoxRegister::is_removed(BoxId number) const {
    return facts_.contains(fact_key("removed", number));
}

bool BoxRegister::is_retired(BoxId number) const {
    return facts_.contains(fact_key("retired", number));
}

std::string BoxRegister::first_folder(BoxId number) const {
    const json::value* const id = facts_.if_contains(fact_key("folder", number));
    return id == nullptr ? "" : std::string(id->as_string());
}

}  // namespace tandem::cli::kubernetes
