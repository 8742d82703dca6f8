// A TypeScript process, or a table, as the node holds it between events. Saving, loading and JSON never meet the
// engine.
#pragma once

#include <map>
#include <utility>

#include "script/values.hpp"

namespace tandem::script {

// A Store's key is a whole number or a string, and leaves the other member empty.
struct StoreKey {
    std::int64_t number = 0;
    std::string text;
    friend auto operator<=>(const StoreKey&, const StoreKey&) = default;
};

struct Store {
    using Entries = std::map<StoreKey, std::string>;  // The values are encoded.

    TypeId type = 0;
    const std::string* name = nullptr;  // Of its field.
    Entries entries;
};

bool has_text_keys(const Shapes& shapes, const Store& store);
StoreKey read_key(const Shapes& shapes, const Store& store, detail::Input& in);
void write_key(const Shapes& shapes, const Store& store, const StoreKey& key, abi::Output& out);

// The compiler puts a struct's Stores after its other fields, and the notes and `flows` after those.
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

    // Null if there is none.
    [[nodiscard]] const Store* find_store(std::string_view name) const;
    Store* find_store(std::string_view name) { return const_cast<Store*>(std::as_const(*this).find_store(name)); }

    TypeId type = 0;
    std::string fields;  // All but the Stores, encoded.
    std::vector<Store> stores;
};

// Such as `Shop.orders["a"]`.
std::string spell_entry(const Shapes& shapes, const State& state, const Store& store, const StoreKey& key);
// Throws Misfit unless TypeScript can hold each key and each value.
void vet_entries(const Shapes& shapes, const State& state, const Store& store);

}  // namespace tandem::script
