#include "script/state.hpp"

namespace tandem::script {

bool has_text_keys(const Shapes& shapes, const Store& store) {
    return shapes[shapes[store.type].type.parts[0].type].type.kind == Kind::text;
}

StoreKey read_key(const Shapes& shapes, const Store& store, detail::Input& in) {
    StoreKey key;
    has_text_keys(shapes, store) ? detail::get(in, key.text) : detail::get(in, key.number);
    return key;
}

void write_key(const Shapes& shapes, const Store& store, const StoreKey& key, abi::Output& out) {
    has_text_keys(shapes, store) ? detail::put(out, key.text) : detail::put(out, key.number);
}

State::State(const Shapes& shapes, TypeId its_type) : type(its_type) {
    for (const description::Part& field : shapes[type].type.parts) {
        if (shapes[field.type].form == Form::store) stores.push_back({field.type, &field.name, {}});
    }
}

const Store* State::find_store(std::string_view name) const {
    const auto found = std::ranges::find_if(stores, [&](const Store& store) { return *store.name == name; });
    return found == stores.end() ? nullptr : &*found;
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

std::string spell_entry(const Shapes& shapes, const State& state, const Store& store, const StoreKey& key) {
    const std::string spelled = has_text_keys(shapes, store) ? spell_text(key.text) : std::to_string(key.number);
    return shapes[state.type].type.name + "." + *store.name + "[" + spelled + "]";
}

void vet_entries(const Shapes& shapes, const State& state, const Store& store) {
    const std::vector<description::Part>& parts = shapes[store.type].type.parts;
    for (const auto& entry : store.entries) {
        detail::Scratch key;
        write_key(shapes, store, entry.first, key);
        Misfit::within([&] { return spell_entry(shapes, state, store, entry.first); },
                       [&] {
                           ValueReader(shapes, key.view(), ValueReader::Purpose::vetting).read(parts[0].type);
                           ValueReader(shapes, entry.second, ValueReader::Purpose::vetting).read(parts[1].type);
                       });
    }
}

}  // namespace tandem::script
