// The calls by which an async handler reaches its process.
#include "script/calls.hpp"
#include "script/errors.hpp"

namespace tandem::script {

class Event::SharingCall : Call {
public:
    using Call::Call;

    static std::span<const Entry> entries() {
        static constexpr std::array all = std::to_array<Entry>({
            {"replayExchange", &run<SharingCall, &SharingCall::replay_exchange>},
            {"rejoin", &run<SharingCall, &SharingCall::rejoin>},
            {"callWithProcess", &run<SharingCall, &SharingCall::call_with_process>},
            {"digestUse", &run<SharingCall, &SharingCall::digest_use>},
            {"handOver", &run<SharingCall, &SharingCall::hand_over>},
            {"saveToWait", &run<SharingCall, &SharingCall::save_to_wait>},
            {"listFillings", &run<SharingCall, &SharingCall::list_fillings>},
            {"listShared", &run<SharingCall, &SharingCall::list_shared>},
            {"rehearseEvent", &run<SharingCall, &SharingCall::rehearse_event>},
            {"digestWrites", &run<SharingCall, &SharingCall::digest_writes>},
            {"saveProcess", &run<SharingCall, &SharingCall::save_process>},
            {"hasHadObjects", &run<SharingCall, &SharingCall::has_had_objects>},
            {"hasNewExchanges", &run<SharingCall, &SharingCall::has_new_exchanges>},
            {"holdsAny", &run<SharingCall, &SharingCall::holds_any>},
            {"loadedEntries", &run<SharingCall, &SharingCall::loaded_entries>},
            {"letGo", &run<SharingCall, &SharingCall::let_go>},
            {"callWithCopies", &run<SharingCall, &SharingCall::call_with_copies>},
        });
        return all;
    }

private:
    Sharing& sharing() {
        if (!event_.sharing_) event_.sharing_.emplace(event_.program_, engine_, event_.objects_of_tables_);
        return *event_.sharing_;
    }
    [[nodiscard]] bool is_rehearsal() const { return event_.node_ == nullptr; }
    std::int64_t next_handler() { return static_cast<std::int64_t>(next_number()); }

    Value process() {
        if (event_.process_ == undefined) event_.process_ = event_.read_process(*event_.state_, 0, event_.class_);
        return event_.process_;
    }

    Value replay_exchange() {
        const std::string exchange = from_letters(next_text());
        engine_.burn(exchange.size() / 2);
        Writes& writes = sharing().writes();
        if (is_rehearsal()) engine_.at_a_discount([&] { writes.end_step(); });
        if (exchange.empty()) return undefined;
        const Value result = sharing().replay(exchange, next(), is_rehearsal());
        if (is_rehearsal()) engine_.at_a_discount([&] { writes.pass_exchange(sharing().numbered()); });
        return result;
    }

    [[nodiscard]] Value array_of(const std::vector<std::uint32_t>& numbers) const {
        const Value array = engine_(tandem_engine_new_collection, engine_array);
        for (const std::uint32_t number : numbers) engine_(tandem_engine_add, array, engine_.number(number), undefined);
        return array;
    }

    Value list_fillings() { return array_of(sharing().list_fillings()); }

    Value list_shared() {
        std::vector<std::uint32_t> ranges;
        for (const auto& [number, object] : sharing().list_shared()) {
            if (ranges.empty() || ranges.back() != number) ranges.insert(ranges.end(), {number, number});
            ++ranges.back();
        }
        return array_of(ranges);
    }

    Value rehearse_event() {
        const std::vector<Value> ranges = Contents(engine_, next()).parts;
        std::vector<std::uint32_t> numbers;
        for (std::size_t place = 0; place + 1 < ranges.size(); place += 2) {
            const auto end = static_cast<std::uint32_t>(engine_.number_of(ranges[place + 1]));
            for (auto number = static_cast<std::uint32_t>(engine_.number_of(ranges[place])); number < end; ++number)
                numbers.push_back(number);
        }
        sharing().forget_digests();
        sharing().writes().begin_event(std::move(numbers));
        engine_.at_a_discount([&] { sharing().writes().pass_exchange(sharing().numbered()); });
        return undefined;
    }

    Value digest_writes() {
        Writes& writes = sharing().writes();
        return writes.take_digest(is_rehearsal() ? writes.watched() : sharing().list_shared());
    }

    Value rejoin() {
        return tagged(engine_tag_bool, sharing().rejoin(event_.objects(), next_handler(), [&] { process(); }) ? 1 : 0);
    }

    // A replay skips the function, so it must leave no trace that the journal lacks. The module's variables are checked
    // on both sides, since a value could pass through one that is as it was by the end of the event.
    Value call_watched(Value call_it, const Watch& in_reach) {
        const std::uint64_t promises = engine_(tandem_engine_unfinished_promises);
        const Value result = engine_.call(call_it, undefined, process());
        event_.require_variables_unchanged("ctx.state");
        if (const auto way = in_reach.find_change(engine_.machine())) {
            const std::string what =
                way->variable == 0 ? "more than an object's plain fields" : name_of(engine_, way->variable);
            throw Trap("ctx.state changed " + what + ", which would be forgotten at the next await. Return the value");
        }
        if (engine_(tandem_engine_unfinished_promises) != promises)
            throw Trap("ctx.state left a promise unfinished, whose work would be forgotten. It cannot wait");
        return result;
    }

    Value call_with_process() {
        const Value use = next();
        event_.require_variables_unchanged("an async handler");
        const Value result = call_watched(next(), sharing().begin_call(use));
        sharing().end_call(process());
        return result;
    }

    Value call_with_copies() {
        event_.require_variables_unchanged("an async handler");
        Watch in_reach;
        in_reach.add(engine_, next());
        return call_watched(next(), in_reach);
    }

    Value digest_use() { return sharing().digest(next(), is_rehearsal()); }

    Value hand_over() {
        sharing().hand_over(next());
        return undefined;
    }

    Value save_to_wait() {
        const Value exchanges = engine_(tandem_engine_new_collection, engine_array);
        if (event_.process_ == undefined) return exchanges;
        event_.close_stores(*event_.state_, event_.process_);
        for (const std::string& exchange : sharing().save(event_.objects(), next_handler(), event_.process_))
            engine_(tandem_engine_add, exchanges, engine_.string(to_letters(exchange)), undefined);
        return exchanges;
    }

    // A handler that began with copies gets new ones in its next call.
    Value save_process() {
        if (event_.process_ == undefined) return undefined;
        event_.take_state(*event_.state_, event_.process_);
        event_.process_ = undefined;
        event_.objects_.reset();
        return undefined;
    }

    Value has_had_objects() { return tagged(engine_tag_bool, sharing().has_had_objects() ? 1 : 0); }

    Value has_new_exchanges() { return tagged(engine_tag_bool, sharing().needs_0_7_1() ? 1 : 0); }
    Value holds_any() { return tagged(engine_tag_bool, event_.objects().holds_any(next_handler()) ? 1 : 0); }
    Value loaded_entries() { return event_.objects().list_loaded_entries(); }

    Value let_go() {
        const std::vector<PlacedId> held = event_.objects().let_go(next_handler()).ids;
        if (held.empty()) return undefined;
        event_.objects().take_back(held, nullptr);
        process();
        return save_process();
    }
};

std::span<const Event::Call::Entry> Event::Call::of_sharing() {
    return SharingCall::entries();
}

}  // namespace tandem::script
