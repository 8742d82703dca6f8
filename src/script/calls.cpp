#include "script/calls.hpp"

namespace tandem::script {

const Event::Call::Entry* Event::Call::find(std::size_t number) {
    for (const auto group : {&of_context, &of_state, &of_runtime, &of_sharing}) {
        const std::span<const Entry> entries = group();
        if (number < entries.size()) return &entries[number];
        number -= entries.size();
    }
    return nullptr;
}

Value Event::make_host() {
    const Value host = engine_(tandem_engine_new_object, undefined);
    for (std::uint32_t number = 0; const Call::Entry* const entry = Call::find(number); ++number)
        engine_(tandem_engine_define, host, engine_.name(entry->name),
                engine_(tandem_engine_new_host_function, number));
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
        const Call::Entry* const entry = Call::find(call);
        if (entry == nullptr) tandem_machine_trap(engine_.machine().raw(), machine_broken);
        return entry->run(*this, arguments);
    } catch (const Thrown&) {
        return tagged(engine_tag_exception);
    } catch (const Misfit& misfit) {
        return refuse(misfit);
    } catch (const std::invalid_argument& refusal) {
        return refuse(refusal);
    }
}

}  // namespace tandem::script
