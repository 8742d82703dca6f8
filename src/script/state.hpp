// A TypeScript process, or a table, as the node holds it between events. Saving, loading and JSON never meet the
// engine.
#pragma once

#include <map>

#include "script/values.hpp"

namespace tandem::script {

// A Store's key is a whole number or a string, and leaves the other member empty.
struct StoreKey {
    std::int64_t number = 0;
    std::string text;
    friend auto operator<=>(const StoreKey&, const StoreKey&) = default;
};

struct Store {
    TypeId type = 0;
    std::map<StoreKey, std::string> entries;  // The values are encoded.
};

StoreKey read_key(const Shapes& shapes, const Store& store, detail::Input& in);
void write_key(const Shapes& shapes, const Store& store, const StoreKey& key, abi::Output& out);

// The entries of a process's `keyOrders` that belong to one of its Stores, or else to its other fields.
class KeptOrders {
public:
    KeptOrders() = default;
    // `all` is null if the process has no such field.
    explicit KeptOrders(Store* all, std::string_view store = {}) : all_(all), store_(store) {}

    explicit operator bool() const { return all_ != nullptr; }

    // The process's other fields have the empty key.
    [[nodiscard]] std::optional<KeyOrders> find(const StoreKey& key = {}) const;
    void keep(const KeyOrders& orders, const StoreKey& key = {}) const;
    void clear() const;
    void copy_from(const KeptOrders& other) const;

private:
    [[nodiscard]] StoreKey name_of(const StoreKey& key) const;
    [[nodiscard]] auto entries() const;

    Store* all_ = nullptr;
    std::string_view store_;
};

// The compiler puts a struct's Stores after its other fields, and `keyOrders` and `flows` after those.
struct State {
    State() = default;
    // With no entries, and no `fields` yet.
    State(const Shapes& shapes, TypeId its_type);

    // Throws Malformed.
    void load(const Shapes& shapes, std::string_view bytes);
    void save(const Shapes& shapes, abi::Output& out) const;
    [[nodiscard]] std::size_t field_count(const Shapes& shapes) const {
        return shapes[type].type.parts.size() - stores.size();
    }

    TypeId type = 0;
    std::string fields;  // All but the Stores, encoded.
    std::vector<Store> stores;
};

}  // namespace tandem::script
