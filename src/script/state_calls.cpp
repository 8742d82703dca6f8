// The calls that reach a process's fields and Stores.
#include "script/calls.hpp"

namespace tandem::script {

class Event::StateCall : Call {
public:
    using Call::Call;

    static std::span<const Entry> entries() {
        static constexpr std::array all = std::to_array<Entry>({
            {"loadState", &run<StateCall, &StateCall::load_state>},
            {"saveState", &run<StateCall, &StateCall::save_state>},
            {"flowsStore", &run<StateCall, &StateCall::flows_store>},
            {"storeGet", &run<StateCall, &StateCall::store_get>},
            {"storeHas", &run<StateCall, &StateCall::store_has>},
            {"storeSet", &run<StateCall, &StateCall::store_set>},
            {"storeDelete", &run<StateCall, &StateCall::store_delete>},
            {"storeClear", &run<StateCall, &StateCall::store_clear>},
            {"storeSize", &run<StateCall, &StateCall::store_size>},
            {"storeNext", &run<StateCall, &StateCall::store_next>},
        });
        return all;
    }

private:
    Value load_state() { return event_.make_object(*event_.state_, 0, event_.class_); }
    Value flows_store() { return tagged(engine_tag_int, event_.state_->stores.size() - 1); }

    Value save_state() {
        // What each ctx.state spends on its digest and its aliases is not the program's work. An event has at most
        // 1,000.
        constexpr std::int64_t fuel_for_checks = 4800;
        engine_.machine().raw()->fuel += fuel_for_checks;
        const Value process = next();
        TakenObjects taken(engine_, event_.walk_of_handler_, static_cast<std::size_t>(next_number()));
        const std::unique_ptr<TakenObjects*, decltype([](TakenObjects** own) { *own = nullptr; })> end(&event_.taken_);
        event_.taken_ = &taken;
        event_.take_state(*event_.state_, process);
        return taken.to_value();
    }

    const OpenStore& next_store() {
        const Value number = next();
        if (has_tag(number, engine_tag_int)) return event_.stores_.at(static_cast<std::uint32_t>(number));
        throw std::invalid_argument("a new Store can be used from the next event on. To empty one, call clear()");
    }

    const OpenStore& writable_store() {
        const OpenStore& open = next_store();
        if (open.is_of_table) throw std::invalid_argument("a table is read-only");
        return open;
    }

    [[nodiscard]] TypeId part_of(const Store& store, std::size_t place) const {
        return shapes()[store.type].type.parts[place].type;
    }

    StoreKey key_from(const Store& store, Value key) {
        detail::Scratch out;
        Misfit::within([] { return "a Store's key"; },
                       [&] { ValueWriter(shapes(), out, engine_).write(part_of(store, 0), key); });
        detail::Input in(out.view());
        return read_key(shapes(), store, in);
    }

    // The Store is one of the process's own.
    Value name_of_field(const Store& store) {
        const State& state = *event_.state_;
        const std::size_t place = state.field_count(shapes()) + (&store - state.stores.data());
        return engine_.string(shapes()[state.type].type.parts.at(place).name);
    }

    Value store_get() {
        const OpenStore open = next_store();
        const auto found = open.store->entries.find(key_from(*open.store, next()));
        if (found == open.store->entries.end()) return undefined;
        return event_.read(part_of(*open.store, 1), found->second, open.orders.find(found->first));
    }

    Value store_has() {
        const Store& store = *next_store().store;
        return tagged(engine_tag_bool, store.entries.count(key_from(store, next())));
    }

    Value store_set() {
        const OpenStore open = writable_store();
        Store& store = *open.store;
        const Value given_key = next();
        const Value value = next();
        StoreKey key = key_from(store, given_key);
        detail::Scratch out;
        TakenObjects* const taken = event_.taken_;
        ValueWriter writer(shapes(), out, engine_, ValueWriter::Undeclared::refused, taken,
                           event_.program_.is_unseen_field);
        KeyOrders orders;
        if (open.orders) writer.note_key_orders_in(orders);
        const auto write = [&] {
            Misfit::within([] { return "a Store's value"; }, [&] { writer.write(part_of(store, 1), value); });
        };
        if (taken == nullptr) {
            write();
        } else {
            taken->within([&] { return name_of_field(store); }, undefined,
                          [&] { taken->within([&] { return engine_(tandem_engine_keep, given_key); }, value, write); });
        }
        open.orders.keep(orders, key);
        store.entries[std::move(key)] = out.view();
        return undefined;
    }

    Value store_delete() {
        const OpenStore open = writable_store();
        const StoreKey key = key_from(*open.store, next());
        open.orders.keep({}, key);
        return tagged(engine_tag_bool, open.store->entries.erase(key));
    }

    Value store_clear() {
        const OpenStore& open = writable_store();
        open.store->entries.clear();
        open.orders.clear();
        return undefined;
    }

    Value store_size() { return engine_.number(static_cast<double>(next_store().store->entries.size())); }

    Value store_next() {
        const Store& store = *next_store().store;
        const auto& entries = store.entries;
        const Value from = next();
        const bool is_inclusive = next() == tagged(engine_tag_bool, 1);
        const bool goes_back = next() == tagged(engine_tag_bool, 1);
        auto found = goes_back ? entries.end() : entries.begin();
        if (from != undefined) {
            const StoreKey key = key_from(store, from);
            found = is_inclusive != goes_back ? entries.lower_bound(key) : entries.upper_bound(key);
        }
        if (found == (goes_back ? entries.begin() : entries.end())) return undefined;
        detail::Scratch out;
        write_key(shapes(), store, (goes_back ? std::prev(found) : found)->first, out);
        return event_.read(part_of(store, 0), out.view());
    }
};

std::span<const Event::Call::Entry> Event::Call::of_state() {
    return StateCall::entries();
}

}  // namespace tandem::script
