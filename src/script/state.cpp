#include "script/state.hpp"

namespace tandem::script {
namespace {

bool has_text_keys(const Shapes& shapes, const Store& store) {
    return shapes[shapes[store.type].type.parts[0].type].type.kind == Kind::text;
}

}  // namespace

StoreKey read_key(const Shapes& shapes, const Store& store, detail::Input& in) {
    StoreKey key;
    has_text_keys(shapes, store) ? detail::get(in, key.text) : detail::get(in, key.number);
    return key;
}

void write_key(const Shapes& shapes, const Store& store, const StoreKey& key, abi::Output& out) {
    has_text_keys(shapes, store) ? detail::put(out, key.text) : detail::put(out, key.number);
}

// Such as "orders/a" or "days/5".
StoreKey KeptOrders::name_of(const StoreKey& key) const {
    return {0, std::string(store_) + "/" + (key.number == 0 ? key.text : std::to_string(key.number))};
}

auto KeptOrders::entries() const {
    StoreKey bound = name_of({});
    const auto first = all_->entries.lower_bound(bound);
    ++bound.text.back();
    return std::ranges::subrange(first, all_->entries.lower_bound(bound));
}

std::optional<KeyOrders> KeptOrders::find(const StoreKey& key) const {
    if (all_ == nullptr) return std::nullopt;
    const auto found = all_->entries.find(name_of(key));
    return found == all_->entries.end() ? std::nullopt : std::optional(KeyOrders(found->second));
}

void KeptOrders::keep(const KeyOrders& orders, const StoreKey& key) const {
    if (all_ == nullptr) return;
    if (std::string encoded = orders.encode(); encoded.empty()) {
        all_->entries.erase(name_of(key));
    } else {
        all_->entries[name_of(key)] = std::move(encoded);
    }
}

void KeptOrders::clear() const {
    if (all_ == nullptr) return;
    const auto own = entries();
    all_->entries.erase(own.begin(), own.end());
}

void KeptOrders::copy_from(const KeptOrders& other) const {
    clear();
    if (all_ == nullptr || !other) return;
    for (const auto& [name, encoded] : other.entries())
        all_->entries[name_of({0, name.text.substr(other.store_.size() + 1)})] = encoded;
}

State::State(const Shapes& shapes, TypeId its_type) : type(its_type) {
    for (const description::Part& field : shapes[type].type.parts) {
        if (shapes[field.type].form == Form::store) stores.push_back({field.type, {}});
    }
}

void State::load(const Shapes& shapes, std::string_view bytes) {
    ValueReader reader(shapes, bytes, ValueReader::Purpose::skipping);
    detail::Input& in = reader.input();
    reader.read_fields(type, field_count(shapes), undefined);
    fields.assign(bytes.data(), in.position());
    for (Store& store : stores) {
        store.entries.clear();
        for (std::size_t left = in.count(1); left > 0 && in.ok(); --left) {
            StoreKey key = read_key(shapes, store, in);
            const char* const value = in.position();
            reader.read(shapes[store.type].type.parts[1].type);
            store.entries.emplace_hint(store.entries.end(), std::move(key), std::string(value, in.position()));
        }
    }
    reader.require_finished();
}

void State::save(const Shapes& shapes, abi::Output& out) const {
    detail::put_bytes(out, fields.data(), fields.size());
    for (const Store& store : stores) {
        detail::put_varint(out, store.entries.size());
        for (const auto& [key, value] : store.entries) {
            write_key(shapes, store, key, out);
            detail::put_bytes(out, value.data(), value.size());
        }
    }
}

}  // namespace tandem::script
