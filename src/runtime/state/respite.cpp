#include "runtime/state/respite.hpp"

#include <algorithm>

#include "module/schema/schema.hpp"
#include "runtime/flow/loops.hpp"
#include "runtime/state/envelope.hpp"

namespace tandem::runtime {
namespace {

constexpr std::uint32_t failures_per_respite = 4;
constexpr std::uint32_t failures_before_first_respite = 2;  // Those get the most time (flow/loops.hpp).
constexpr std::size_t most_suspects = 64;
constexpr Duration longest_gap_in_a_row = std::chrono::seconds(10);
constexpr Duration respite_length = std::chrono::milliseconds(250);

Respite::Suspect as_suspect(std::string_view process, ByteView sealed) {
    const ByteView message = opened(sealed);
    return {wire::Fixed64{handler_of(process, schema::fingerprint_in(message))}, wire::Fixed64{hash64(message)}};
}

}  // namespace

bool Respite::count(std::string_view process, ByteView message, WallTime now) {
    if (!lasts() && now >= until) *this = {};
    if (const wire::Fixed64 name{hash64(process)}; std::exchange(last_process, name) == name) return false;
    const Suspect suspect = as_suspect(process, message);
    if (const auto known = std::ranges::find(suspects, suspect.handler, &Suspect::handler); known != suspects.end()) {
        if (known->message != suspect.message) known->message.reset();
    } else if (suspects.size() < most_suspects) {
        suspects.push_back(suspect);
    }
    until = now + longest_gap_in_a_row;
    return ++failures % failures_per_respite == failures_before_first_respite || lasts();
}

void Respite::on_failure(const event::Park& park, std::string_view process, ByteView message, WallTime now) {
    const auto says = [&](std::string_view words) { return park.reason.find(words) != std::string::npos; };
    if (!(says(over_cpu_limit) || says(over_memory_limit)) || !count(process, message, now)) return;
    last_failure = park.step;
    phase = Phase::awaits_park;
}

void Respite::on_slow_input(std::string_view process, ByteView message, WallTime now) {
    if ((!lasts() || phase == Phase::catching_up) && count(process, message, now)) phase = Phase::catching_up;
}

void Respite::on_park(const event::Park& park) {
    if (park.step == last_failure) await_no_park();
}

void Respite::await_no_park() {
    if (phase == Phase::awaits_park) phase = Phase::awaits_tick;
}

bool Respite::on_tick(WallTime now) {
    if (phase == Phase::awaits_tick) {
        phase = Phase::serving;
        until = now + respite_length;
    }
    if (now < next_tick(now)) return false;
    phase = Phase::none;
    until = now + longest_gap_in_a_row;
    return true;
}

bool Respite::is_suspect(std::string_view process, ByteView message) const {
    const Suspect event = as_suspect(process, message);
    return std::ranges::any_of(suspects, [&](const Suspect& suspect) {
        return suspect.handler == event.handler && (!suspect.message || suspect.message == event.message);
    });
}

WallTime Respite::next_tick(WallTime now) const {
    if (!lasts()) return WallTime::max();
    return phase == Phase::awaits_tick || phase == Phase::catching_up ? now : until;
}

}  // namespace tandem::runtime
