#include "simulation/cell.hpp"

#include "base/hash.hpp"
#include "cluster/ring.hpp"

namespace tandem::sim {
namespace {

void define(Types& types) {
    types.process<Cell, Start, Hop, Alarm, Poison>("cell");
}

}  // namespace

std::uint64_t Note::extend(std::uint64_t previous) const {
    Note rest = *this;
    rest.chain = previous;
    return hash64(encode_message(rest));
}

void Cell::on(Context& ctx, const Start& start) {
    if (!start.ballast.empty()) ballast = start.ballast;
    step(ctx, {.cause = Cause::input, .from = start.client, .number = start.number}, start.route);
    ctx.reply(mark);
}

void Cell::on(Context& ctx, const Hop& hop) {
    step(ctx, {Cause::message, std::string(ctx.sender()), hop.note, hop.chain}, hop.route);
}

void Cell::on(Context& ctx, const Alarm& alarm) {
    step(ctx, {Cause::timer, std::string(ctx.self()), alarm.hop.note, alarm.hop.chain}, alarm.hop.route);
}

void Cell::on(Context& /*ctx*/, const Poison& /*poison*/) {
    // What a failed handler has changed must not last.
    mark = {};
    throw std::runtime_error("poison");
}

void Cell::step(Context& ctx, Note note, Route route) {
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
    const Hop hop{mark.notes, mark.chain, route};
    for (const std::string& receiver : note.sent_to) ctx.send(receiver, hop);
    if (note.alarm) ctx.after(delay, Alarm{hop});
    ctx.emit(note);
}

std::string cell_name(std::size_t number) {
    return "cell/" + std::to_string(number);
}

std::shared_ptr<const Module> cell_module() {
    static const std::shared_ptr<const Module> module = Module::linked(&module_entry<&define>);
    return module;
}

}  // namespace tandem::sim
