#include "simulation/dials.hpp"

#include "base/hash.hpp"
#include "protocol/notice.hpp"

namespace tandem::sim {
namespace {

using namespace std::chrono_literals;

// So many of each kind that most are quiet for seconds on end.
constexpr std::uint64_t pulsed_dials = 30;
constexpr std::uint64_t echoing_dials = 10;
constexpr Duration longest_gap = 300ms;

struct Pulse {};
TANDEM_FIELDS(Pulse)

struct Count {
    std::uint64_t pulses = 0;
};
TANDEM_FIELDS(Count, pulses)

struct Echo {
    std::uint64_t sum = 0;
};
TANDEM_FIELDS(Echo, sum)

struct Tick {
    std::uint64_t sum = 0;
};
TANDEM_FIELDS(Tick, sum)

struct Dial {
    Count count;
    std::uint64_t sum = 0;
    TimerId watchdog;

    void on(Context& ctx, const Pulse& /*pulse*/) {
        turn(ctx, ++count.pulses);
        if (sum % 3 == 0) ctx.send(fmt::format("dial/echoing{}", sum / 3 % echoing_dials), Echo{sum});
        ctx.reply(count);
    }

    // An exit moves another process into this one's place.
    void on(Context& ctx, const Echo& echo) {
        turn(ctx, echo.sum);
        if (sum % 4 == 0) ctx.exit();
    }

    void on(Context& ctx, const Tick& tick) { sum = mix(sum, tick.sum) ^ ctx.random(); }

    // A fold has room for two timers, and points to the others.
    void turn(Context& ctx, std::uint64_t by) {
        sum = mix(sum, by) ^ ctx.random();
        ctx.cancel(watchdog);
        watchdog = ctx.after(std::chrono::milliseconds(3000 + sum % 6000), Tick{});
        for (std::uint64_t nth = 3; nth < sum % 6; ++nth)
            ctx.after(std::chrono::milliseconds(mix(sum, nth) % 9000), Tick{sum});
    }
};
TANDEM_FIELDS(Dial, count, sum, watchdog)

bool counts(const answer::Any& answer, std::uint64_t pulses, Duration waited) {
    constexpr Duration replies_are_kept = 15s;  // docs/limits.md
    const ByteView reply = reply_in(answer);
    if (reply.empty()) return std::holds_alternative<answer::Duplicate>(answer);
    if (notice_in(reply, Notice::Kind::forgotten)) return waited >= replies_are_kept;
    return std::ranges::equal(reply, encode_message(Count{pulses}));
}

}  // namespace

void define_dials(Types& types) {
    types.process<Dial, Pulse, Echo, Tick>("dial");
}

Dials::Dials(Cluster& cluster) : cluster_(cluster), client_(cluster.add_client("pulser")) {
    pulse();
}

void Dials::pulse() {
    if (!running_) return;
    World& world = cluster_.world();
    const std::string dial = fmt::format("dial/{}", world.random().below(pulsed_dials));
    const std::uint64_t number = ++pulses_[dial];
    client_.send(dial, encode_message(Pulse{}), [&world, dial, number, sent = world.now()](const answer::Any& answer) {
        if (!counts(answer, number, world.now() - sent)) world.fail("{} did not count pulse {} once", dial, number);
    });
    world.after(world.random().between({}, longest_gap), [this] { pulse(); });
}

void Dials::finish() {
    running_ = false;
    if (!cluster_.run_until([&] { return client_.unanswered() == 0; }, 30s))
        cluster_.world().fail("{} pulses were never answered", client_.unanswered());
}

}  // namespace tandem::sim
