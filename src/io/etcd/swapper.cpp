#include "io/etcd/swapper.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tandem::etcd {
namespace {

using namespace std::chrono_literals;

constexpr Duration swapper_call_limit = 1s;
constexpr Duration probe_gap = 25ms;
constexpr Duration longest_retry_gap = 300ms;  // A swap that is not retried by then is no longer wanted.
constexpr Duration slow_swap = 100ms;
constexpr std::uint64_t swaps_between_compactions = 64;

}  // namespace

Swapper::Swapper(Client::Dial dial, std::function<void(Blob)> on_stored)
    : client_(loop_.context(), std::move(dial)), on_stored_(std::move(on_stored)) {}

void Swapper::use_roster(Roster roster) {
    loop_.post([this, roster = std::move(roster)] {
        voters_ = roster.seats;
        std::erase_if(voters_, [](const Seat& seat) { return seat.learner; });
        const auto steward = std::ranges::find(voters_, roster.steward, &Seat::box);
        if (steward != voters_.end() && std::pair(roster.founding, roster.term) >= std::pair(founding_, term_)) {
            founding_ = roster.founding;
            term_ = roster.term;
            leader_ = steward->member;
        }
        client_.close_idle_connections();
    });
}

void Swapper::try_swap(std::uint64_t expected, std::uint64_t version, Blob map) {
    loop_.post([this, expected, version, map = std::move(map)] {
        attempt(std::make_shared<const Swap>(swap_request(expected, version, *map), map));
    });
}

// A retry goes through a seat that is known to answer, in case only the way from here to the leader is cut.
void Swapper::attempt(const SwapPtr& swap) {
    const Instant now = steady_now();
    const bool is_retry = unanswered_ && now < last_attempt_ + longest_retry_gap;
    unanswered_ = swap;
    last_attempt_ = now;
    if (const Seat* seat = find(is_retry ? last_to_answer_ : leader_)) send(swap, *seat);
    if (is_retry) return;
    unanswered_since_ = now;
    run_after(probe_timer_, probe_gap, [this] { seek_leader(); });
}

void Swapper::send(const SwapPtr& swap, const Seat& seat) {
    client_.call(seat.box, swap->request, swapper_call_limit, [this, swap, box = seat.box](const Reply& reply) {
        if (!reply) return;
        const Swapped swapped = read_swap(*reply);
        if (unanswered_ && *unanswered_->map == *swap->map) {
            unanswered_.reset();
            if (const Duration took = steady_now() - unanswered_since_; took > slow_swap)
                spdlog::info("etcd: a swap took {} ms", took / 1ms);
        }
        if (const Blob stored = map_after(swapped, swap->map)) on_stored_(stored);
        if (swapped.won && swapped.revision % swaps_between_compactions == 0) {
            client_.call(box, compaction_request(swapped.revision), swapper_call_limit, [](const Reply&) {});
        }
    });
}

void Swapper::seek_leader() {
    const Instant now = steady_now();
    if (!unanswered_ || now >= last_attempt_ + longest_retry_gap) return;
    for (const Seat& seat : voters_) probe(seat);
    run_after(probe_timer_, probe_gap, [this] { seek_leader(); });
}

void Swapper::probe(const Seat& seat) {
    if (!probed_.insert(seat.member).second) return;
    client_.call(seat.box, status_request(), swapper_call_limit, [this, member = seat.member](const Reply& reply) {
        probed_.erase(member);
        if (!reply) return;
        const SeatStatus status = read_status(*reply);
        const Seat* answerer = find(status.member);
        if (answerer == nullptr || status.leader == 0) return;
        last_to_answer_ = status.member;
        if (status.term < term_ || status.leader == leader_) return;
        term_ = status.term;
        leader_ = status.leader;
        if (unanswered_) send(unanswered_, *answerer);
    });
}

const Seat* Swapper::find(MemberId member) const {
    const auto found = std::ranges::find(voters_, member, &Seat::member);
    return found == voters_.end() ? nullptr : &*found;
}

}  // namespace tandem::etcd
