#include "runtime/state/process_record.hpp"

#include <ranges>

#include "base/check.hpp"

namespace tandem::runtime {
namespace {

struct SavedHold {
    ByteView receiver;
    Signal signal;
};

struct SavedTies {
    std::optional<Parked> parked;
    std::uint64_t mail_bytes = 0;
    std::uint64_t inputs_in_mail = 0;
    std::uint32_t slice = 0;
    std::uint32_t slice_used = 0;
    bool pressed = false;
    Debt debt;
    std::vector<SavedHold> holds;
    Signal signal;
    std::vector<ByteView> feeders;
    std::vector<ByteView> watchers;
    std::vector<ByteView> watching;
};

// They follow the mail. The ids are in the order of the names above.
struct TiesAfterMail {
    WallTime slice_ends;
    std::vector<std::uint64_t> watcher_ids;
    std::vector<WatchIds> watching_ids;
    LogLines log;
};

struct TiesOfProtocol12 {
    std::uint64_t queued_inputs = 0;
    TimersTurn timers_turn;
    friend bool operator==(const TiesOfProtocol12&, const TiesOfProtocol12&) = default;
};

struct TiesOfTurns {
    bool outlasts_turn = false;
    wire::Tail<TiesOfProtocol12> later;
    friend bool operator==(const TiesOfTurns&, const TiesOfTurns&) = default;
};

struct TiesOfFlow {
    UnsentAge unsent_age;
    bool presses_broadcasters = false;
    std::uint32_t slow_inputs = 0;
    std::vector<Waiter> waiters;
    wire::Tail<TiesOfTurns> turns;
    friend bool operator==(const TiesOfFlow&, const TiesOfFlow&) = default;
};

// Left out while they have their defaults.
struct RareTies {
    struct Told {
        ByteView of;
        std::uint32_t sweeps = 0;
        friend bool operator==(const Told&, const Told&) = default;
    };
    std::vector<Told> told;
    std::vector<Claim> claims;
    bool on_trial = false;
    std::uint32_t inputs_since_tick = 0;
    WallTime holds_queried;
    wire::Tail<TiesOfFlow> flow;
    friend bool operator==(const RareTies&, const RareTies&) = default;
};

struct Life {
    std::uint64_t events = 0;
    std::uint32_t audited_size = 0;
    std::uint8_t audit_shift = 0;
};

std::vector<ByteView> views_of(const Names& names) {
    return {names.begin(), names.end()};
}

template <class Value>
std::vector<ByteView> views_of(const std::map<std::string, Value, std::less<>>& map) {
    const auto names = std::views::keys(map);
    return {names.begin(), names.end()};
}

template <class Value>
std::vector<Value> values_of(const std::map<std::string, Value, std::less<>>& map) {
    const auto values = std::views::values(map);
    return {values.begin(), values.end()};
}

template <class Value>
std::map<std::string, Value, std::less<>> map_of(const std::vector<ByteView>& names, std::vector<Value> values) {
    values.resize(names.size());
    std::map<std::string, Value, std::less<>> map;
    for (std::size_t place = 0; place < names.size(); ++place) map.emplace(names[place], values[place]);
    return map;
}

Names names_of(const std::vector<ByteView>& views) {
    return {views.begin(), views.end()};
}

void save_ties(const Ties& ties, bool pressed, Buffer& out) {
    std::vector<SavedHold> holds;
    holds.reserve(ties.holds.size());
    for (const auto& [receiver, signal] : ties.holds) holds.push_back({receiver, signal});
    wire::put(out, SavedTies{ties.parked, ties.mail_bytes, ties.inputs_in_mail, ties.paced.slice, ties.paced.slice_used,
                             pressed, ties.debt, std::move(holds), ties.signal, views_of(ties.feeders),
                             views_of(ties.watchers), views_of(ties.watching)});
    wire::put(out, ties.mail.size());
    ties.mail.save(out);
    wire::put(out, TiesAfterMail{ties.paced.slice_ends, values_of(ties.watchers), values_of(ties.watching), ties.log});
    wire::put(out, ties.unsent.size());
    ties.unsent.save(out);
    wire::Tail<RareTies> latest{{{},
                                 {ties.claims.begin(), ties.claims.end()},
                                 ties.paced.on_trial,
                                 ties.paced.inputs_since_tick,
                                 ties.holds_queried,
                                 {{ties.unsent_age, ties.presses_broadcasters, ties.paced.slow_inputs, ties.waiters}}}};
    latest.flow.turns = {{ties.outlasts_turn, {{ties.saves_queued_inputs ? ties.queued_inputs : 0, ties.timers_turn}}}};
    for (const auto& [of, sweeps] : ties.told_of) latest.told.push_back({of, sweeps});
    wire::put(out, latest);
}

template <class Record>
void load_spool(Spool<Record>& spool, wire::Reader& in, Spill* spill) {
    if (spill != nullptr) return spool.load(*spill, in);
    for (const auto few = in.get<std::vector<Record>>(); const Record& record : std::views::reverse(few))
        spool.push_front(record);
}

void load_ties(Process& process, wire::Reader& in, Spill* spill) {
    const auto saved = in.get<SavedTies>();
    Ties& ties = ensure(process.ties);
    ties.parked = saved.parked;
    ties.mail_bytes = saved.mail_bytes;
    ties.inputs_in_mail = saved.inputs_in_mail;
    ties.paced.slice = saved.slice;
    ties.paced.slice_used = saved.slice_used;
    ties.debt = saved.debt;
    for (const SavedHold& hold : saved.holds) ties.holds.set(hold.receiver, hold.signal);
    ties.signal = saved.signal;
    ties.feeders = names_of(saved.feeders);
    load_spool(ties.mail, in, spill);
    const auto later = in.get<TiesAfterMail>();
    ties.paced.slice_ends = later.slice_ends;
    ties.log = later.log;
    ties.watchers = map_of(saved.watchers, later.watcher_ids);
    ties.watching = map_of(saved.watching, later.watching_ids);
    load_spool(ties.unsent, in, spill);
    const auto latest = in.get<wire::Tail<RareTies>>();
    for (const auto& [of, sweeps] : latest.told) ties.told_of.emplace(of, sweeps);
    ties.claims = {latest.claims.begin(), latest.claims.end()};
    ties.paced.on_trial = latest.on_trial;
    ties.paced.inputs_since_tick = latest.inputs_since_tick;
    ties.holds_queried = latest.holds_queried;
    ties.unsent_age = latest.flow.unsent_age;
    ties.presses_broadcasters = latest.flow.presses_broadcasters;
    ties.paced.slow_inputs = latest.flow.slow_inputs;
    ties.waiters = latest.flow.waiters;
    ties.outlasts_turn = latest.flow.turns.outlasts_turn;
    ties.queued_inputs = latest.flow.turns.later.queued_inputs;
    ties.saves_queued_inputs = ties.queued_inputs != 0;
    ties.timers_turn = latest.flow.turns.later.timers_turn;
    ties.mail.for_each([&](const Event& mail) {
        ties.broadcasts_in_mail += mail.cause == Cause::broadcast ? 1 : 0;
        ties.has_deadline_mark |= mail.cause == Cause::ripe_deadlines;
        ties.replies_in_mail.add(mail.message);
        if (mail.cause == Cause::input) ties.waiting_inputs.add(mail.input_id());
    });
    ties.unsent_leaving = 0;  // A restore has put the letters that were on their way here already.
    ties.unsent.for_each([&](const Unsent& unsent) {
        ties.unsent_leaving +=
            std::visit([](const auto& letter) { return leaves_group(letter); }, unsent.letter()) ? 1 : 0;
    });
    process.pressed = saved.pressed;
}

enum class SavedTimers : std::uint8_t { none, plain, after_steps };

[[gnu::flatten]] void save_life(const Process& process, Buffer& out, bool* is_loadable) {
    wire::put(out, Life{process.events, process.audited_size, process.audit_shift});
    process.rate.save(out);
    put_in_place(out, [&] {
        const std::size_t start = out.size();
        process.save_state(out);
        if (is_loadable != nullptr) *is_loadable = process.instance.can_be_replaced_by(out.view().substr(start));
    });
    if (process.timers.empty()) return wire::put(out, SavedTimers::none);
    const Duration stepped = process.timers.clock_stepped();
    stepped == Duration{} ? wire::put(out, SavedTimers::plain) : wire::put(out, SavedTimers::after_steps, stepped);
    process.timers.save(out);
    process.timers.save_deadlines(out);
    wire::put(out, process.timers.last_id());
}

void load_life(Process& process, wire::Reader& in, const TypeInModule& type_in) {
    const auto module = in.get<std::uint32_t>();
    const auto life = in.get<Life>();
    process.rate.load(in);
    const auto state = in.get<ByteView>();
    if (const auto timers = in.get<SavedTimers>(); timers != SavedTimers::none) {
        if (timers == SavedTimers::after_steps) process.timers.rebase_clock_steps(credible_steps(in.get<Duration>()));
        process.timers.load(in);
        process.timers.load_deadlines(in);
        process.timers.skip_ids_to(in.varint());
    }
    constexpr std::uint8_t event_count_bits = 64;
    if (!in.ok() || life.audit_shift >= event_count_bits) return in.fail();
    const ProcessType* const type = type_in(module);
    if (type == nullptr || process.instance) return in.fail();
    process.instance.stand_for({type, state});
    process.events = life.events;
    process.audited_size = life.audited_size;
    process.audit_shift = life.audit_shift;
}

}  // namespace

std::size_t write_body(const Process& process, std::uint32_t module, Buffer& out, bool* is_loadable) {
    const std::size_t start = out.size();
    process.producers.save(out);
    wire::put(out, static_cast<bool>(process.instance));
    const std::size_t module_at = process.instance ? out.size() - start : 0;
    if (process.instance) {
        wire::put(out, module);
        save_life(process, out, is_loadable);
    }
    wire::put(out, process.latest_record() != 0);
    if (process.latest_record() != 0) process.output->log.save(out);
    wire::put(out, process.ties != nullptr);
    if (process.ties) save_ties(*process.ties, process.pressed, out);
    return module_at;
}

ByteView state_in_body(ByteView body) {
    wire::Reader in(body);
    Producers().load(in);
    const bool has_state = in.get<bool>();
    in.get<std::uint32_t>();
    in.get<Life>();
    Rate().load(in);
    const auto state = in.get<ByteView>();
    TANDEM_CHECK(has_state && in.ok());
    return state;
}

void read_body(Process& process, wire::Reader& in, const TypeInModule& type_in, Spill* spill) {
    process.producers.load(in);
    if (in.get<bool>()) load_life(process, in, type_in);
    if (in.get<bool>()) ensure(process.output).log.load(in);
    if (in.get<bool>()) load_ties(process, in, spill);
}

}  // namespace tandem::runtime
