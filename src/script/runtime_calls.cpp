// What Tandem's own JavaScript needs: copies, digests, promises, and watches on what must not change.
#include "script/calls.hpp"
#include "script/digest.hpp"
#include "script/errors.hpp"

namespace tandem::script {

class Event::RuntimeCall : Call {
public:
    using Call::Call;

    static std::span<const Entry> entries() {
        static constexpr std::array all = std::to_array<Entry>({
            {"copy", &run<RuntimeCall, &RuntimeCall::copy>},
            {"digestMessage", &run<RuntimeCall, &RuntimeCall::digest_message>},
            {"digestLatestMessage", &run<RuntimeCall, &RuntimeCall::digest_latest_message>},
            {"digest", &run<RuntimeCall, &RuntimeCall::digest>},
            {"hashOfWhole", &run<RuntimeCall, &RuntimeCall::hash_of_whole>},
            {"setHashOfCallback", &run<RuntimeCall, &RuntimeCall::set_hash_of_callback>},
            {"partsOf", &run<RuntimeCall, &RuntimeCall::parts_of>},
            {"snapshot", &run<RuntimeCall, &RuntimeCall::snapshot>},
            {"addPrivateMethods", &run<RuntimeCall, &RuntimeCall::add_private_methods>},
            {"areAlike", &run<RuntimeCall, &RuntimeCall::are_alike>},
            {"setClock", &run<RuntimeCall, &RuntimeCall::set_clock>},
            {"runJobs", &run<RuntimeCall, &RuntimeCall::run_jobs>},
            {"throwUnhandled", &run<RuntimeCall, &RuntimeCall::throw_unhandled>},
            {"fail", &run<RuntimeCall, &RuntimeCall::fail>},
            {"callInState", &run<RuntimeCall, &RuntimeCall::call_in_state>},
            {"watchResult", &run<RuntimeCall, &RuntimeCall::watch_copy<&Event::results_of_state_>>},
            {"watchTable", &run<RuntimeCall, &RuntimeCall::watch_copy<&Event::tables_>>},
            {"markAsScratch", &run<RuntimeCall, &RuntimeCall::mark_as_scratch>},
        });
        return all;
    }

private:
    Value copy() {
        const TypeId type = next_type();
        detail::Scratch out;
        ValueWriter writer(shapes(), out, engine_);
        KeyOrders orders;
        writer.note_key_orders_in(orders);
        writer.write_whole(type, next());
        return event_.read(type, out.view(), KeyOrders(orders.encode()));
    }

    Value digest_message() {
        const TypeId type = next_type();
        detail::Scratch out;
        ValueWriter(shapes(), out, engine_).write_whole(type, next());
        return digest_of(type, out.view());
    }

    Value digest_latest_message() {
        if (!event_.latest_message_) throw Trap("no async handler is running");
        return digest_of(event_.latest_message_->type, event_.latest_message_->body);
    }

    Value digest_of(TypeId type, std::string_view body) {
        Digest digest(event_.program_, engine_);
        digest.add_message(type, body);
        return digest.to_value();
    }

    Value digest() {
        Digest digest(event_.program_, engine_);
        digest.add_nearest_parts(next());
        return digest.to_value();
    }

    Value hash_of_whole() { return tagged(engine_tag_int, Digest(event_.program_, engine_).hash_of_whole(next())); }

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

    Value add_private_methods() {
        engine_(tandem_engine_add_brands, next());
        return undefined;
    }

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
};

std::span<const Event::Call::Entry> Event::Call::of_runtime() {
    return RuntimeCall::entries();
}

}  // namespace tandem::script
