#include "runtime/flow/time_accounts.hpp"

#include "module/schema/schema.hpp"
#include "runtime/flow/loops.hpp"
#include "runtime/state/envelope.hpp"

namespace tandem::runtime {
namespace {

using namespace std::chrono_literals;

constexpr Duration half_life = 400ms;
constexpr Duration beyond_chance = 25ms;  // Among many quick events, some always get a sample or two.
// It is cheaper to run a quicker event than to keep it. A mailbox costs more to open than to add to.
constexpr Duration slow_in_one_process = 4us;
constexpr Duration slow_in_many_processes = 20us;
constexpr Duration long_event = 5ms;

}  // namespace

Payers Payers::of(std::string_view process, const Event& event) {
    constexpr std::size_t telling_bytes = 256;
    const ByteView message = opened(event.message);
    const std::uint64_t handler = handler_of(process, schema::fingerprint_in(message));
    const bool is_input = event.cause == Cause::input;
    // An idempotency key names no sender, since the clients of other processes may choose the same.
    const ByteView sender = is_input && event.seq == 0 ? process : event.sender;
    return {hash64(process) + (is_input ? 1 : 0), hash64(message.substr(0, telling_bytes), handler), handler,
            hash64(sender, ~static_cast<std::uint64_t>(event.producer))};
}

TimeAccounts::Account TimeAccounts::find(std::uint64_t payer) const {
    const auto found = accounts_.find(payer);
    return found == accounts_.end() ? Account{} : found->second;
}

void TimeAccounts::charge(const Payers& payers, Duration sample) {
    for (const std::uint64_t payer : {payers.process, payers.message, payers.handler, payers.sender}) {
        const auto found = sample == Duration{} ? accounts_.find(payer) : accounts_.try_emplace(payer).first;
        if (found == accounts_.end()) continue;
        found->second.used += sample;
        ++found->second.events;
    }
    if (sample == Duration{}) return;
    const auto note_part = [&](std::uint64_t whole, std::uint64_t part) {
        std::uint64_t& dearest = accounts_.at(whole).dearest_part;
        if (find(part).used > find(dearest).used) dearest = part;
    };
    note_part(payers.message, payers.process);
    note_part(payers.handler, payers.process);
    note_part(payers.handler, payers.message);
}

void TimeAccounts::age(Duration passed) {
    if (accounts_.empty()) return;
    since_halving_ += passed;
    if (since_halving_ < half_life) return;
    const std::int64_t divisor = std::int64_t{1} << std::min<std::int64_t>(since_halving_ / half_life, 32);
    since_halving_ %= half_life;
    for (auto& [payer, account] : accounts_) {
        account.used /= divisor;
        account.events /= divisor;
    }
    boost::unordered::erase_if(accounts_, [](const auto& each) { return each.second.used < 100us; });
}

// One slow process says nothing of the others of its type, nor one slow message of the others for its handler.
bool TimeAccounts::is_slow_beyond_one_part(std::uint64_t payer) const {
    const Account whole = find(payer);
    return whole.used - find(whole.dearest_part).used >= std::max(beyond_chance, whole.events * slow_in_many_processes);
}

bool TimeAccounts::has_slow_process(const Payers& payers) const {
    const Account process = find(payers.process);
    return process.used >= std::max(beyond_chance, process.events * slow_in_one_process);
}

bool TimeAccounts::is_slow(const Payers& payers) const {
    return has_slow_process(payers) || is_slow_beyond_one_part(payers.message) ||
           is_slow_beyond_one_part(payers.handler);
}

bool TimeAccounts::has_long_events() const {
    return std::ranges::any_of(accounts_, [](const auto& each) {
        return each.second.used >= std::max<std::int64_t>(each.second.events, 1) * long_event;
    });
}

Duration TimeAccounts::cost(const Payers& payers) const {
    const auto average = [](const Account& account) {
        return account.used / std::max<std::int64_t>(account.events, 1);
    };
    return std::max(average(find(payers.process)), average(find(payers.handler)));
}

Duration TimeAccounts::used(const Payers& payers) const {
    return find(payers.process).used + find(payers.message).used + find(payers.handler).used + find(payers.sender).used;
}

}  // namespace tandem::runtime
