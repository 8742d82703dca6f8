#include "simulation/cell.hpp"

#include "base/hash.hpp"
#include "cluster/liveness/ring.hpp"
#include "simulation/dials.hpp"

namespace tandem::sim {
namespace next {

struct Hop {
    std::string added = "added";
    std::uint64_t note = 0;
    std::uint64_t chain = 0;
    Route route;
};
TANDEM_FIELDS(Hop, added, note, chain, route)

using Cell = BasicCell<Hop>;
TANDEM_FIELDS(Cell, mark, ballast)

}  // namespace next

namespace {

struct FickleTime {
    std::atomic<Duration> time{};
    std::uint64_t steps = 0;
};

FickleTime& fickle_time() {
    thread_local FickleTime fickle;
    return fickle;
}

template <class Message>
void define(Types& types) {
    types.process<BasicCell<Message>, Start, Message, Alarm, Poison>("cell");
}

template <class Message>
void define_with_dials(Types& types) {
    define<Message>(types);
    define_dials(types);
}

template <void (*Define)(Types&)>
std::shared_ptr<const Module> module_for() {
    static const std::shared_ptr<const Module> module = Module::linked(&module_entry<Define>);
    return module;
}

}  // namespace

std::uint64_t Note::extend(std::uint64_t previous) const {
    Note rest = *this;
    rest.chain = previous;
    return hash64(encode_message(rest));
}

template <class Message>
void BasicCell<Message>::on(Context& ctx, const Start& start) {
    if (!start.ballast.empty()) ballast = start.ballast;
    step(ctx, {.cause = Cause::input, .from = start.client, .number = start.number}, start.route);
    ctx.reply(mark);
}

template <class Message>
void BasicCell<Message>::on(Context& ctx, const Message& hop) {
    step(ctx, {Cause::message, std::string(ctx.sender()), hop.note, hop.chain}, hop.route);
}

template <class Message>
void BasicCell<Message>::on(Context& ctx, const Alarm& alarm) {
    step(ctx, {Cause::timer, std::string(ctx.self()), alarm.note, alarm.chain}, alarm.route);
}

template <class Message>
void BasicCell<Message>::on(Context& /*ctx*/, const Poison& /*poison*/) {
    // What a failed handler has changed must not last.
    mark = {};
    throw std::runtime_error("poison");
}

template <class Message>
void BasicCell<Message>::step(Context& ctx, Note note, Route route) {
    if (auto& [time, steps] = fickle_time(); mix(++steps, 0) % 4 == 0) time = time.load() + std::chrono::seconds(1);
    note.time = ctx.now();
    note.draw = ctx.random();
    const std::chrono::milliseconds delay(mix(note.draw, 0) % 300);
    if (route.steps > 0) {
        --route.steps;
        const std::uint64_t choice = note.draw % 8;
        if (choice < 2) note.alarm = note.time + delay;
        if (choice > 0) note.sent_to.push_back(cell_name(mix(note.draw, 1) % route.cells));
        if (choice == 2) note.sent_to.push_back(cell_name(mix(note.draw, 2) % route.cells));
    }
    note.chain = note.extend(mark.chain);
    mark = {mark.notes + 1, note.chain};
    const Message hop{.note = mark.notes, .chain = mark.chain, .route = route};
    for (const std::string& receiver : note.sent_to) ctx.send(receiver, hop);
    if (note.alarm) ctx.after(delay, Alarm{mark.notes, mark.chain, route});
    ctx.emit(note);
}

const std::atomic<Duration>& fickle_handler_time() {
    fickle_time().steps = 0;
    return fickle_time().time;
}

std::string cell_name(std::size_t number) {
    return "cell/" + std::to_string(number);
}

std::shared_ptr<const Module> cell_module() {
    return module_for<&define<Hop>>();
}

std::shared_ptr<const Module> next_cell_module() {
    return module_for<&define<next::Hop>>();
}

std::shared_ptr<const Module> module_with_dials() {
    return module_for<&define_with_dials<Hop>>();
}

std::shared_ptr<const Module> next_module_with_dials() {
    return module_for<&define_with_dials<next::Hop>>();
}

}  // namespace tandem::sim
