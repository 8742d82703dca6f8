// Processes that only count and pass on, so that a benchmark sees the cost of a message and nothing else.
#include <tandem/tandem.hpp>

#include "bench/relay/messages.hpp"
#include "examples/grid/layout.hpp"

namespace relay {
namespace {

std::string neighbour(const tandem::Context& ctx, std::string_view type, std::uint32_t number) {
    return grid::process_name(type, {grid::key_of(ctx.self()).district, number});
}

void pass_up(tandem::Context& ctx, std::string& parent, std::string_view type, std::uint32_t children,
             const Update& update) {
    if (parent.empty()) parent = neighbour(ctx, type, grid::key_of(ctx.self()).number / children);
    ctx.send(parent, update);
}

}  // namespace

struct Meter {
    Tally tally;
    std::string feeder;
    std::vector<std::uint64_t> padding;

    void on(tandem::Context& ctx, const Update& update) {
        tally.add(update);
        pass_up(ctx, feeder, "feeder", meters_per_feeder, update);
    }

    void on(tandem::Context& ctx, Wander wander) {
        tally.add(wander.update);
        if (wander.hops == 0) return ctx.send(neighbour(ctx, "substation", wander.substation), wander.update);
        --wander.hops;
        const auto next = static_cast<std::uint32_t>(ctx.random() % std::max(wander.meters, 1U));
        ctx.send(neighbour(ctx, "meter", next), wander);
    }

    void on(tandem::Context& ctx, const Broadcast& broadcast) {
        tally.add(broadcast.update);
        for (std::uint32_t meter = 0; meter < broadcast.meters; ++meter) {
            ctx.send(neighbour(ctx, "meter", meter),
                     Wander{.update = broadcast.update, .substation = meter / meters_per_substation});
        }
    }

    void on(tandem::Context& ctx, const Pad& pad) {
        padding.resize(pad.bytes / sizeof(std::uint64_t));
        for (std::uint64_t& word : padding) word = ctx.random();
    }

    void on(tandem::Context& ctx, const Parcel& parcel) {
        ++tally.count;
        tally.sum += parcel.text.size();
        if (parcel.emit) ctx.emit(parcel);
    }

    void on(tandem::Context& ctx, Chatter chatter) {
        if (chatter.next <= ctx.now()) {
            ctx.emit(Progress{++tally.count, chatter.next});
            chatter.next += std::chrono::microseconds(chatter.period_us);
            --chatter.left;
        }
        if (chatter.left != 0) ctx.after(std::max(chatter.next, ctx.now()) - ctx.now(), chatter);
    }

    void on(tandem::Context& ctx, const Audit& /*audit*/) const { ctx.reply(tally); }
};
TANDEM_FIELDS(Meter, tally, feeder, padding)

struct Feeder {
    Tally tally;
    std::string substation;

    void on(tandem::Context& ctx, const Update& update) {
        tally.add(update);
        pass_up(ctx, substation, "substation", meters_per_substation / meters_per_feeder, update);
    }
};
TANDEM_FIELDS(Feeder, tally, substation)

struct Substation {
    Tally tally;

    void on(tandem::Context& ctx, const Update& update) {
        tally.add(update);
        if (tally.count % updates_per_record == 0) ctx.emit(Progress{tally.count, update.due});
    }

    void on(tandem::Context& ctx, const Audit& /*audit*/) const { ctx.reply(tally); }
};
TANDEM_FIELDS(Substation, tally)

}  // namespace relay

TANDEM_MODULE(types) {
    using namespace relay;
    types.process<Meter, Update, Wander, Broadcast, Pad, Parcel, Chatter, Audit>("meter");
    types.process<Feeder, Update>("feeder");
    types.process<Substation, Update, Audit>("substation");
}
