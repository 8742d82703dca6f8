#include "script/key_orders.hpp"

#include "script/values.hpp"

namespace tandem::script {

KeyOrders::KeyOrders(std::string_view encoded) {
    if (!encoded.empty() && !decode_value(encoded, paths_)) throw Malformed();
}

std::string KeyOrders::encode() const {
    return paths_.empty() ? std::string() : encode_value(paths_);
}

void KeyOrders::note(const Shape& shape, const std::vector<std::uint32_t>& order) {
    Passed& passed = passed_[path_];
    const std::size_t object = passed.count++;
    const auto usual_rank = [&](std::uint32_t place) -> std::size_t {
        return shape.key_order.empty() ? place : std::ranges::find(shape.key_order, place) - shape.key_order.begin();
    };
    if (std::ranges::is_sorted(order, {}, usual_rank)) return;
    auto& [orders, objects] = paths_[path_];
    const auto [known, is_new] = passed.noted.try_emplace(order, orders.size() + 1);
    if (is_new) {
        std::vector<std::string>& names = orders.emplace_back();
        for (const std::uint32_t place : order) names.push_back(shape.type.parts[place].name);
    }
    objects.resize(object);
    objects.push_back(known->second);
}

const std::vector<std::uint32_t>& KeyOrders::recall(const Shape& shape) {
    const auto found = paths_.find(path_);
    if (found == paths_.end()) return shape.key_order;
    const auto& [orders, objects] = found->second;
    Passed& passed = passed_[path_];
    const std::size_t object = passed.count++;
    if (object >= objects.size() || objects[object] == 0 || objects[object] > orders.size()) return shape.key_order;
    std::vector<std::uint32_t>& order = passed.recalled[{&shape, objects[object]}];
    if (!order.empty()) return order;
    const std::vector<description::Part>& fields = shape.type.parts;
    const auto add = [&](std::size_t place) {
        if (place < fields.size() && std::ranges::count(order, place) == 0) order.push_back(place);
    };
    for (const std::string& name : orders[objects[object] - 1])
        add(std::ranges::find(fields, name, &description::Part::name) - fields.begin());
    for (std::size_t place = 0; place < fields.size(); ++place) add(place);  // A deploy may have added some.
    return order;
}

}  // namespace tandem::script
