// What a script can ask of its host. runtime/host.ts declares the same calls, and says what each is for.
#include <cmath>
#include <tandem/asking.hpp>
#include <tandem/zone.hpp>

#include "script/digest.hpp"
#include "script/errors.hpp"
#include "script/event.hpp"

namespace tandem::script {

class Event::Calls {
public:
    struct Entry {
        std::string_view name;
        Value (Calls::*run)();
    };

    Calls(Event& event, std::string_view arguments) : event_(event), engine_(event.engine_), arguments_(arguments) {}

    static std::span<const Entry> entries() {
        static constexpr std::array all = std::to_array<Entry>({
            {"self", &Calls::self},
            {"key", &Calls::key},
            {"sender", &Calls::sender},
            {"caller", &Calls::caller},
            {"now", &Calls::now},
            {"random", &Calls::random},
            {"send", &Calls::address<&abi::Calls::send>},
            {"broadcast", &Calls::address<&abi::Calls::broadcast>},
            {"emit", &Calls::give<&abi::Calls::emit>},
            {"reply", &Calls::give<&abi::Calls::reply>},
            {"replyTo", &Calls::reply_to},
            {"defer", &Calls::defer},
            {"endDeferral", &Calls::end_deferral},
            {"refuse", &Calls::refuse},
            {"log", &Calls::log},
            {"after", &Calls::after},
            {"at", &Calls::at},
            {"every", &Calls::every},
            {"afterDelivered", &Calls::after_delivered},
            {"cancel", &Calls::cancel},
            {"ask", &Calls::ask},
            {"watch", &Calls::watch},
            {"exit", &Calls::exit},
            {"table", &Calls::table},
            {"zoneOffset", &Calls::zone_offset},
            {"zoneToUtc", &Calls::zone_to_utc},
            {"loadState", &Calls::load_state},
            {"saveState", &Calls::save_state},
            {"flowsStore", &Calls::flows_store},
            {"storeGet", &Calls::store_get},
            {"storeHas", &Calls::store_has},
            {"storeSet", &Calls::store_set},
            {"storeDelete", &Calls::store_delete},
            {"storeClear", &Calls::store_clear},
            {"storeSize", &Calls::store_size},
            {"storeNext", &Calls::store_next},
            {"copy", &Calls::copy},
            {"digestMessage", &Calls::digest_message},
            {"digest", &Calls::digest},
            {"hashOfWhole", &Calls::hash_of_whole},
            {"setHashOfCallback", &Calls::set_hash_of_callback},
            {"partsOf", &Calls::parts_of},
            {"snapshot", &Calls::snapshot},
            {"areAlike", &Calls::are_alike},
            {"setClock", &Calls::set_clock},
            {"runJobs", &Calls::run_jobs},
            {"throwUnhandled", &Calls::throw_unhandled},
            {"fail", &Calls::fail},
            {"callInState", &Calls::call_in_state},
            {"watchResult", &Calls::watch_copy<&Event::results_of_state_>},
            {"watchTable", &Calls::watch_copy<&Event::tables_>},
            {"markAsScratch", &Calls::mark_as_scratch},
        });
        return all;
    }

private:
    // Arguments.

    Value next() {
        Value value = undefined;
        if (arguments_.size() < sizeof value) return value;
        std::memcpy(&value, arguments_.data(), sizeof value);
        arguments_.remove_prefix(sizeof value);
        return value;
    }

    std::string next_text() {
        const Value value = next();
        if (engine_.kind_of(value) != engine_string) throw std::invalid_argument("a name or a text must be a string");
        return engine_.text_of(value);
    }

    double next_number() {
        const Value value = next();
        const std::uint32_t kind = engine_.kind_of(value);
        if ((kind != engine_number && kind != engine_date) || std::isnan(engine_.number_of(value)))
            throw std::invalid_argument("a time or a delay must be a number of milliseconds");
        return engine_.number_of(value);
    }

    // From milliseconds, and within a thousand years as the node requires.
    std::int64_t next_us() {
        constexpr auto longest = static_cast<double>(std::chrono::microseconds(std::chrono::years(1000)).count());
        constexpr double us_per_ms = 1000;
        return static_cast<std::int64_t>(std::ceil(std::clamp(next_number() * us_per_ms, -longest, longest)));
    }

    TypeId next_type() {
        const Value value = next();
        const TypeId type = static_cast<TypeId>(value) - engine_type_mark;
        if (has_tag(value, engine_tag_int) && type < shapes().list.size()) return type;
        throw std::invalid_argument("the compiler did not see this call's type. Call it on a typed `ctx`, directly");
    }

    abi::Bytes next_message(TypeId type, detail::Scratch& out) {
        event_.write_message(type, next(), out);
        return bytes_of(out.view());
    }

    // One of Tandem's own structs, which has the same fields in both languages.
    template <class Own>
    Own next_own(TypeId type) {
        detail::Scratch out;
        ValueWriter(shapes(), out, engine_).write_whole(type, next());
        Own own;
        if (!decode_value(out.view(), own)) throw Malformed();
        return own;
    }

    [[nodiscard]] const Shapes& shapes() const { return event_.program_.shapes; }
    [[nodiscard]] const OwnTypes& own() const { return event_.program_.plan.own; }
    static abi::Bytes bytes_of(std::string_view text) { return {text.data(), text.size()}; }
    static abi::Asker to_abi(const Asker& asker) {
        return {bytes_of(asker.process), asker.is_client, asker.producer, asker.number};
    }

    [[nodiscard]] abi::Context* node() const {
        if (event_.node_ == nullptr) throw Trap("the context and random numbers exist only inside a handler");
        return event_.node_;
    }

    static Value require(abi::Refusal refusal) {
        if (refusal != nullptr) throw std::invalid_argument(refusal);
        return undefined;
    }

    // The context.

    Value self() { return engine_.string({node()->self.data, node()->self.size}); }
    Value sender() { return engine_.string({node()->sender.data, node()->sender.size}); }
    Value now() { return engine_.number(event_.now_ms()); }
    Value random() { return engine_.number(static_cast<double>(node()->calls->random(node()) >> 11U) * 0x1p-53); }
    Value refuse() { return require(node()->calls->refuse(node(), bytes_of(next_text()))); }
    Value watch() { return require(node()->calls->watch(node(), bytes_of(next_text()))); }

    Value caller() {
        const abi::Bytes name = node()->calls->caller(node());
        return engine_.string({name.data, name.size});
    }

    Value key() {
        const std::string_view name(node()->self.data, node()->self.size);
        return engine_.string(name.substr(name.find('/') + 1));
    }

    // At the top level and in a hook there is no log to write to.
    Value log() {
        if (event_.node_ != nullptr) node()->calls->log(node(), bytes_of(next_text()));
        return undefined;
    }

    Value exit() {
        node()->calls->exit(node());
        return undefined;
    }

    template <auto Call>
    Value address() {
        const TypeId type = next_type();
        const std::string to = next_text();
        detail::Scratch out;
        return require((node()->calls->*Call)(node(), bytes_of(to), next_message(type, out)));
    }

    template <auto Call>
    Value give() {
        detail::Scratch out;
        return require((node()->calls->*Call)(node(), next_message(next_type(), out)));
    }

    Value defer() {
        abi::Asker asker{};
        node()->calls->defer(node(), &asker);
        const Asker kept{{asker.process.data, asker.process.size}, asker.is_client, asker.producer, asker.number};
        return event_.read(own().asker, encode_value(kept));
    }

    Value reply_to() {
        const TypeId type = next_type();
        const auto asker = next_own<Asker>(own().asker);
        const abi::Asker given = to_abi(asker);
        detail::Scratch out;
        return asker ? require(node()->calls->reply_to(node(), &given, next_message(type, out))) : undefined;
    }

    // To a client, an empty reply is none. A process that asked can only time out.
    Value end_deferral() {
        const auto asker = next_own<Asker>(own().asker);
        const abi::Asker given = to_abi(asker);
        return asker.is_client ? require(node()->calls->reply_to(node(), &given, {})) : undefined;
    }

    // `to_us` turns the script's time or delay into the one that the node takes.
    Value schedule(auto call, const auto& to_us, TimerId timer = {}) {
        const TypeId type = next_type();
        const std::int64_t us = to_us(next_us());
        detail::Scratch out;
        require(call(node(), us, next_message(type, out), &timer.id));
        return event_.read(own().timer, encode_value(timer));
    }

    static std::int64_t not_negative(std::int64_t us) { return std::max<std::int64_t>(us, 0); }
    Value after() { return schedule(node()->calls->after, not_negative); }
    Value every() { return schedule(node()->calls->every, not_negative); }
    Value after_delivered() { return schedule(node()->calls->after_delivered, std::identity()); }
    Value at() {
        const auto from_now = [&](std::int64_t us) { return not_negative(us - node()->now_us); };
        return schedule(node()->calls->after, from_now, TimerId{abi::timer_is_dated});
    }

    Value cancel() {
        if (const Value given = Calls(*this).next(); given == undefined || given == null) return undefined;
        if (const auto timer = next_own<TimerId>(own().timer)) node()->calls->cancel(node(), timer.id);
        return undefined;
    }

    Value ask() {
        const TypeId type = next_type();
        const std::string to = next_text();
        detail::Scratch message;
        const abi::Bytes request = next_message(type, message);
        const std::int64_t timeout_us = not_negative(next_us());
        detail::Scratch purpose;
        std::uint64_t timer = 0;
        return require(node()->calls->ask(node(), bytes_of(to), request, timeout_us,
                                          next_message(own().awaited, purpose), &timer));
    }

    Value table() {
        const void* value = nullptr;
        require(node()->calls->table(node(), event_.program_.fingerprints[next_type()], &value));
        State& state = *static_cast<State*>(const_cast<void*>(value));  // `writable_store` keeps it as it is.
        return event_.make_object(state, event_.open_stores(state, /*is_of_table=*/true), nullptr, /*is_table=*/true);
    }

    Value zone_offset() {
        const Zone zone(next_text());
        const std::chrono::milliseconds offset = zone.offset_at(Time(std::chrono::microseconds(next_us())));
        return engine_.number(static_cast<double>(offset.count()));
    }

    Value zone_to_utc() {
        const Zone zone(next_text());
        const LocalTime local{std::chrono::microseconds(next_us())};
        const Time time = zone.to_sys(local, next() == tagged(engine_tag_bool, 1) ? Choose::latest : Choose::earliest);
        return engine_.number(std::chrono::duration<double, std::milli>(time.time_since_epoch()).count());
    }

    // The process's state.

    Value load_state() { return event_.make_object(*event_.state_, 0, event_.class_); }
    Value flows_store() { return tagged(engine_tag_int, event_.state_->stores.size() - 1); }

    Value save_state() {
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

    Store& writable_store() {
        const OpenStore& open = next_store();
        if (open.is_of_table) throw std::invalid_argument("a table is read-only");
        return *open.store;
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
        const Store& store = *next_store().store;
        const auto found = store.entries.find(key_from(store, next()));
        return found == store.entries.end() ? undefined : event_.read(part_of(store, 1), found->second);
    }

    Value store_has() {
        const Store& store = *next_store().store;
        return tagged(engine_tag_bool, store.entries.count(key_from(store, next())));
    }

    Value store_set() {
        Store& store = writable_store();
        const Value given_key = next();
        const Value value = next();
        StoreKey key = key_from(store, given_key);
        detail::Scratch out;
        TakenObjects* const taken = event_.taken_;
        ValueWriter writer(shapes(), out, engine_, ValueWriter::Undeclared::refused, taken,
                           event_.program_.is_unseen_field);
        const auto write = [&] {
            Misfit::within([] { return "a Store's value"; }, [&] { writer.write(part_of(store, 1), value); });
        };
        if (taken == nullptr) {
            write();
        } else {
            taken->within([&] { return name_of_field(store); }, undefined,
                          [&] { taken->within([&] { return engine_(tandem_engine_keep, given_key); }, value, write); });
        }
        store.entries[std::move(key)] = out.view();
        return undefined;
    }

    Value store_delete() {
        Store& store = writable_store();
        return tagged(engine_tag_bool, store.entries.erase(key_from(store, next())));
    }

    Value store_clear() {
        writable_store().entries.clear();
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

    // What Tandem's own JavaScript needs.

    Value copy() {
        const TypeId type = next_type();
        detail::Scratch out;
        ValueWriter(shapes(), out, engine_).write_whole(type, next());
        return event_.read(type, out.view());
    }

    Value digest_message() {
        const TypeId type = next_type();
        detail::Scratch out;
        ValueWriter(shapes(), out, engine_).write_whole(type, next());
        Digest digest(shapes(), engine_);
        digest.add_message(type, out.view());
        return digest.to_value();
    }

    Value digest() {
        Digest digest(shapes(), engine_);
        digest.add_nearest_parts(next());
        return digest.to_value();
    }

    Value hash_of_whole() { return tagged(engine_tag_int, Digest(shapes(), engine_).hash_of_whole(next())); }

    Value set_hash_of_callback() {
        const auto place = static_cast<std::uint32_t>(next());
        engine_(tandem_engine_set_hash_of_callback, place, static_cast<std::uint32_t>(next()));
        return undefined;
    }

    Value parts_of() {
        const Value holder = next();
        const Value only = next();
        const bool is_one = has_tag(only, engine_tag_int);
        return engine_(tandem_engine_parts_of, holder, is_one ? static_cast<std::uint32_t>(only) : 0,
                       is_one ? 1 : INT32_MAX, /*opens_image=*/0);
    }

    Value snapshot() { return engine_(tandem_engine_copy_of, next()); }

    Value are_alike() {
        const Value one = next();
        return tagged(engine_tag_bool, engine_(tandem_engine_are_alike, one, next()));
    }

    Value set_clock() {
        event_.clock_ms_ = next_number();
        return undefined;
    }

    Value run_jobs() { return engine_(tandem_engine_run_jobs); }
    Value throw_unhandled() { return engine_(tandem_engine_throw_unhandled); }
    Value fail() { throw Trap(next_text()); }

    // What must not change.

    // A replay skips the function, so it must leave no trace but on the process. The module's variables are checked on
    // both sides, since a value could pass through one that is as it was by the end of the event.
    Value call_in_state() {
        const Value function = next();
        const Value call_it = next();
        event_.require_variables_unchanged("an async handler");
        Watch in_reach;
        event_.walk_of_handler_ = in_reach.add(engine_, function);
        const std::uint64_t promises = engine_(tandem_engine_unfinished_promises);
        const Value result = engine_.call(call_it, undefined);
        event_.require_variables_unchanged("ctx.state");
        if (const auto way = in_reach.find_change(engine_.machine())) {
            throw Trap("ctx.state changed " + name_of(engine_, way->variable) +
                       ", which would be forgotten at the next await. Return the value");
        }
        if (engine_(tandem_engine_unfinished_promises) != promises)
            throw Trap("ctx.state left a promise unfinished, whose work would be forgotten. It cannot wait");
        return result;
    }

    template <Watch Event::*Copies>
    Value watch_copy() {
        (event_.*Copies).add(engine_, next());
        return undefined;
    }

    Value mark_as_scratch() {
        engine_(tandem_engine_mark_as_scratch, next());
        return undefined;
    }

    Event& event_;
    const Engine& engine_;
    std::string_view arguments_;
};

Value Event::make_host() {
    const Value host = engine_(tandem_engine_new_object, undefined);
    for (std::uint32_t number = 0; const Calls::Entry& entry : Calls::entries())
        engine_(tandem_engine_define, host, engine_.name(entry.name),
                engine_(tandem_engine_new_host_function, number++));
    return host;
}

// A call that is turned down becomes an exception of JavaScript, which has the caller's line and can be caught.
Value Event::answer(std::uint32_t call, std::string_view arguments) {
    // The host's work burns fuel too, or a loop of calls would meet the node's limit first.
    constexpr std::int64_t fuel_for_a_call = 50;
    constexpr std::int64_t fuel_for_a_refusal = 3000;
    std::int64_t& fuel = engine_.machine().raw()->fuel;
    const auto refuse = [&](const std::exception& why) {
        fuel -= fuel_for_a_refusal;
        return engine_(tandem_engine_throw_error, engine_.string(why.what()));
    };
    fuel -= fuel_for_a_call;
    try {
        if (call >= Calls::entries().size()) tandem_machine_trap(engine_.machine().raw(), machine_broken);
        return (Calls(*this, arguments).*Calls::entries()[call].run)();
    } catch (const Thrown&) {
        return tagged(engine_tag_exception);
    } catch (const Misfit& misfit) {
        return refuse(misfit);
    } catch (const std::invalid_argument& refusal) {
        return refuse(refusal);
    }
}

}  // namespace tandem::script
