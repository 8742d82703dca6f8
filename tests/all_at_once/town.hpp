// Houses that count every breach of what broadcasts, tables and deadlines promise.
#pragma once

#include <map>
#include <tandem/tandem.hpp>

namespace town {

using std::chrono::milliseconds;

struct Prices {
    std::uint64_t edition = 0;
    std::string small_print;
};
TANDEM_FIELDS(Prices, edition, small_print)

struct MoveIn {};
TANDEM_FIELDS(MoveIn)

struct MoveOut {};
TANDEM_FIELDS(MoveOut)

struct Trip {};
TANDEM_FIELDS(Trip)

// Broadcasts so many times, once every few milliseconds. Each time it then sends a note to one of the first `houses`.
struct Announce {
    std::string prefix;
    std::uint32_t houses = 0;
    std::uint32_t times = 0;
    std::uint32_t longest_pause_ms = 20;
};
TANDEM_FIELDS(Announce, prefix, houses, times, longest_pause_ms)

// Sends `burst` notes to some of the first `houses`, so many times.
struct Chat {
    std::uint32_t houses = 0;
    std::uint32_t times = 0;
    std::uint32_t burst = 1;
};
TANDEM_FIELDS(Chat, houses, times, burst)

// Closes its books so many times, each shortly after the last.
struct Close {
    std::uint32_t times = 0;
    bool waits_for_delivery = true;
    std::optional<tandem::Time> as_of;
    std::uint32_t longest_pause_ms = 50;
};
TANDEM_FIELDS(Close, times, waits_for_delivery, as_of, longest_pause_ms)

struct News {
    std::uint64_t number = 0;
    tandem::Time sent;
};
TANDEM_FIELDS(News, number, sent)

struct Note {
    std::uint64_t latest_news = 0;
    std::uint64_t edition = 0;
    tandem::Time sent;
};
TANDEM_FIELDS(Note, latest_news, edition, sent)

// Four houses make a group.
inline std::string house_name(std::uint64_t number) {
    return "house/{" + std::to_string(number / 4) + "}" + std::to_string(number);
}

struct House {
    std::uint64_t announced = 0;
    std::map<std::string, std::uint64_t> heard;
    std::uint64_t notes = 0;
    std::uint64_t edition = 0;
    std::uint64_t closings = 0;
    tandem::Time closed;

    std::uint64_t out_of_order = 0;
    std::uint64_t from_later_edition = 0;
    std::uint64_t editions_gone_back = 0;
    std::uint64_t after_closing = 0;
    std::uint64_t wrong_closings = 0;

    void on(tandem::Context& ctx, const MoveIn& /*move*/) { read_prices(ctx); }
    static void on(tandem::Context& ctx, const MoveOut& /*move*/) {
        ctx.emit(News{});  // Its record then outlives it.
        ctx.exit();
    }
    static void on(tandem::Context& /*ctx*/, const Trip& /*trip*/) { throw std::runtime_error("tripped"); }

    void on(tandem::Context& ctx, const Announce& announce) {
        ctx.broadcast(announce.prefix, News{++announced, ctx.now()});
        if (announce.houses != 0) send_note(ctx, announce.houses);
        if (announce.times <= 1) return;
        Announce next = announce;
        --next.times;
        ctx.after(milliseconds(ctx.random() % announce.longest_pause_ms), next);
    }
    void on(tandem::Context& ctx, const Chat& chat) {
        for (std::uint32_t note = 0; note < chat.burst; ++note) send_note(ctx, chat.houses);
        if (chat.times > 1) ctx.after(milliseconds(ctx.random() % 20), Chat{chat.houses, chat.times - 1, chat.burst});
    }
    void on(tandem::Context& ctx, const Close& close) {
        if (close.as_of) {
            if (ctx.now() < *close.as_of || close.times == ~0U) ++wrong_closings;
            closed = *close.as_of;
            ++closings;
        }
        if (close.times == 0) return;
        const milliseconds delay(ctx.random() % close.longest_pause_ms);
        const Close next{close.times - 1, close.waits_for_delivery, ctx.now() + delay, close.longest_pause_ms};
        ctx.cancel(ctx.after_delivered(ctx.now(), Close{~0U, true, ctx.now()}));
        close.waits_for_delivery ? ctx.after_delivered(ctx.now() + delay, next) : ctx.after(delay, next);
    }

    void on(tandem::Context& ctx, const News& news) {
        if (news.number != ++heard[std::string(ctx.sender())]) ++out_of_order;
        if (news.sent < closed) ++after_closing;
    }
    void on(tandem::Context& ctx, const Note& note) {
        ++notes;
        const auto latest = heard.find(std::string(ctx.sender()));
        if (note.latest_news != (latest == heard.end() ? 0 : latest->second)) ++out_of_order;
        if (note.edition > read_prices(ctx)) ++from_later_edition;
        if (note.sent < closed) ++after_closing;
    }

    void send_note(tandem::Context& ctx, std::uint32_t houses) {
        ctx.send(house_name(ctx.random() % houses), Note{announced, read_prices(ctx), ctx.now()});
    }
    std::uint64_t read_prices(const tandem::Context& ctx) {
        if (ctx.table<Prices>().edition < edition) ++editions_gone_back;
        return edition = ctx.table<Prices>().edition;
    }
};
TANDEM_FIELDS(House, announced, heard, notes, edition, closings, closed, out_of_order, from_later_edition,
              editions_gone_back, after_closing, wrong_closings)

inline void define(tandem::Types& types) {
    types.process<House, MoveIn, MoveOut, Trip, Announce, Chat, Close, News, Note>("house");
    types.table<Prices>("prices");
}

}  // namespace town
