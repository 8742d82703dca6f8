// A lane's steps in the beat of a cluster whose zones lie far apart (replication/long_beat.hpp). Only the closing of
// entries and the release of outputs go by the clock. Partners are near and far, so their entries are written and
// acknowledged as they come.
#include <poll.h>

#include <array>

#include "host/lane_thread.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

// Packets come in bursts, and a wake-up and a write for each would cost more than taking it in (journal/one-beat.md).
constexpr int most_turns_in_a_beat = 12;
constexpr Duration longest_sleep = 2ms;
constexpr Duration most_between_turns = 4ms;  // A dead partner is to be missed soon.
// Clients ping a gateway that is silent for much longer.
constexpr Duration longest_rest_of_gateway = 8ms;
constexpr Duration worth_a_packet = 400us;  // Entries that are ready later than this before the release go with it.
constexpr Duration time_to_read_inputs = 1500us;

}  // namespace

void LaneThread::cycle_on_the_long_beat() {
    const LongBeat::Steps beat = lane_.long_beat().next(steady_now());
    const Duration rest = std::min(lane_.long_beat().length(now_) / most_turns_in_a_beat, longest_sleep);
    serve_partners_until(beat.start, rest);
    if (lane_.is_in_a_hurry()) return;

    turn(ready_sources(Duration{}) & ~gateway_source & ~bulk_source, Lane::Entries::close);
    flush_nodes();
    gateway_.keep_beat(std::min(now_ + longest_rest_of_gateway, beat.release - time_to_read_inputs));
    flush_gateway();
    // Entries that go together share a packet to each partner, and a write there.
    const Instant ship_by = std::min(beat.ship_by, beat.release);
    while (lane_.has_drafts() && steady_now() < ship_by) await_entries(ship_by);
    if (steady_now() + worth_a_packet < beat.release) log_links_.flush(lane_.partners());
    write_what_is_awaited();

    serve_partners_until(beat.release, rest);
    turn((ready_sources(Duration{}) | gateway_source) & ~bulk_source, Lane::Entries::leave_open);
    lane_.end_beat();
    gateway_.keep_beat(now_ + longest_rest_of_gateway);
    flush_links();
    store_.flush();
}

void LaneThread::serve_partners_until(Instant deadline, Duration rest) {
    while (!lane_.is_in_a_hurry()) {
        std::this_thread::sleep_until(std::min(now_ + rest, deadline));
        if (steady_now() >= deadline) return;
        serve_partners(std::min(now_ + most_between_turns, deadline));
    }
}

// One turn, as soon as there is something for it.
void LaneThread::serve_partners(Instant deadline) {
    const bool had_drafts = lane_.has_drafts();
    if (had_drafts) doorbell_.silence();
    std::array<pollfd, 4> wanted{{{log_links_.fd(), POLLIN, 0},
                                  {store_.fd(), POLLIN, 0},
                                  {bulk_links_.fd(), POLLIN, 0},
                                  {had_drafts ? doorbell_.fd() : -1, POLLIN, 0}}};
    const timespec limit{0, std::chrono::nanoseconds(std::max(deadline - steady_now(), Duration{})).count()};
    if (!had_drafts || nodes_.set_host_asleep(true)) ::ppoll(wanted.data(), wanted.size(), &limit, nullptr);
    nodes_.set_host_asleep(false);

    const unsigned ready = ready_sources(Duration{});
    turn(ready & ~gateway_source & ~bulk_source, Lane::Entries::leave_open);
    const bool has_acknowledgements = (ready & (1U << from_store)) != 0;
    if (has_acknowledgements || (had_drafts && !lane_.has_drafts())) log_links_.flush(lane_.partners());
    write_what_is_awaited();
    flush_nodes();
    if ((ready & bulk_source) != 0) copy_a_piece();
}

}  // namespace tandem
