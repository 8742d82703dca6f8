// A struct's bytes do not say in which order its object had its keys. Where a program can tell, the process keeps that
// beside them, in its field `keyOrders`. That Store has an entry for the process's other fields, and one for each entry
// of its Stores, unless all the objects there have their type's order.
#pragma once

#include <map>

#include "script/plan.hpp"

namespace tandem::script {

// Of the objects at one path of a value. As package/own.d.ts declares it.
struct KeyOrdersAtPath {
    std::vector<std::vector<std::string>> orders;
    // For each object in turn: its order, counted from 1. Zero, and any object past the end, has the type's.
    std::vector<std::uint32_t> objects;
};
TANDEM_FIELDS(KeyOrdersAtPath, orders, objects)

// Those of one value, while it is written or read. They go by names, and so outlast a deploy that converts the value.
class KeyOrders {
public:
    // While it lives, the path ends with this field or alternative. With no orders it does nothing.
    class Step {
    public:
        Step(KeyOrders* orders, std::string_view name) : orders_(orders) {
            if (orders == nullptr) return;
            length_ = orders->path_.size();
            orders->path_.append(".").append(name);
        }
        // The parts of a tuple may be of different types. The items of any other collection share a path.
        Step(KeyOrders* orders, Kind collection, std::size_t place)
            : Step(collection == Kind::tuple ? orders : nullptr,
                   collection == Kind::tuple ? std::to_string(place) : std::string()) {}
        Step(const Step&) = delete;
        Step& operator=(const Step&) = delete;
        ~Step() {
            if (orders_ != nullptr) orders_->path_.resize(length_);
        }

    private:
        KeyOrders* orders_;
        std::size_t length_ = 0;
    };

    KeyOrders() = default;
    // Throws Malformed.
    explicit KeyOrders(std::string_view encoded);
    // Empty if all objects have their type's order.
    [[nodiscard]] std::string encode() const;

    // These are of the next object at the path. An order lists places of the struct's fields.
    void note(const Shape& shape, const std::vector<std::uint32_t>& order);
    // It has each field once, or is the shape's own `key_order`.
    const std::vector<std::uint32_t>& recall(const Shape& shape);

private:
    // Of the objects that have been passed at one path. This work burns no fuel, so each order is worked out once.
    struct Passed {
        std::size_t count = 0;
        std::map<std::vector<std::uint32_t>, std::uint32_t> noted;  // The number of each order.
        // By shape too, since a dot in a field's name can give two types one path.
        std::map<std::pair<const Shape*, std::uint32_t>, std::vector<std::uint32_t>> recalled;
    };

    std::string path_;
    std::map<std::string, KeyOrdersAtPath> paths_;
    std::map<std::string, Passed> passed_;
};

}  // namespace tandem::script
