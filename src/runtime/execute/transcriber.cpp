#include "runtime/execute/transcriber.hpp"

#include <algorithm>
#include <stdexcept>

#include "base/rare.hpp"
#include "runtime/execute/mail_notes.hpp"
#include "runtime/execute/records.hpp"
#include "runtime/execute/replies.hpp"
#include "runtime/flow/pressure.hpp"

namespace tandem::runtime {
namespace {

// For lines that the process's handler has not asked for on this copy. Returns the reply among them.
ByteView adopt_lines(Turn& turn, Process& process, ByteView lines, bool has_failed) {
    ByteView reply;
    Publisher publisher(turn, process);
    const wire::Overloaded adopt{
        [&](const line::Record& record) {
            TANDEM_RARE("a copy adopts a record that it has not made");
            publisher.publish(turn.shard.type_of(process.name()), record.message);
            turn.shard.has_expiring = true;  // The process may not be running here.
        },
        [&](const line::DeferredReply& later) { keep_deferred_reply(turn, process, later.claim, later.message); },
        [&](const line::Reply& logged) { reply = logged.reply; },
        // The event may yet run and draw that count again. If it is dropped instead, no later call may get its key.
        [&](const line::CallCount& drawn) {
            const Event note{.cause = Cause::call_count, .producer = drawn.counter, .seq = drawn.count};
            has_failed ? keep_note_second(turn, process, note) : apply_or_keep_note(turn, process, note);
        },
        [&](line::Overran /*overran*/) { protocol_10::hold_back(turn, process); },
        [&](line::SlowInputs slow) { protocol_10::limit_slow_inputs(turn, process, slow.per_tick); },
        [&](line::FilledEntry /*filled*/) { protocol_10::fill_entry(turn); },
        [](const auto& /*other*/) {},
    };
    wire::for_each_frame<line::Any>(lines, adopt);
    if (publisher.has_filled_backlog()) reconsider(turn, process);
    return reply;
}

template <class Line>
const Line* line_of_run(const std::vector<Line>& lines, std::uint64_t run) {
    const auto found = std::ranges::lower_bound(lines, run, {}, &Line::run);
    return found == lines.end() || found->run != run ? nullptr : &*found;
}

}  // namespace

void Transcriber::begin_entry(const Turn& turn) {
    written_.clear_after_burst();
    scratch_.clear_after_burst();
    written_last_.clear_after_burst();
    script_.clear();
    turned_away_.clear();
    out_of_time_.clear();
    resumed_.clear();
    killed_.clear();
    shown_.clear();
    waits_.clear();
    lines_ = {};
    next_ = 0;
    may_have_lines_ = has_failed_ = went_by_clock_ = false;
    if (!turn.shard.has_begun()) {  // The entry that names a log's first protocol has no transcript.
        mode_ = Mode::off;
    } else if (turn.transcript) {
        mode_ = Mode::following;
        read_script(*turn.transcript);
        may_have_lines_ = !script_.empty();
    } else {
        mode_ = Mode::writing;
    }
}

std::optional<ByteView> Transcriber::written() {
    if (mode_ != Mode::writing) return std::nullopt;
    if (!written_last_.empty()) [[unlikely]] {
        written_.append(written_last_.view());
        written_last_.clear();
    }
    constexpr std::size_t fewest_compressed = 64 * limits::kib;
    return written_.size() < fewest_compressed ? written_.view() : pack_events(written_.view(), scratch_);
}

void Transcriber::read_script(ByteView logged) {
    const std::optional<ByteView> unpacked = unpack_events(logged, scratch_);
    if (!unpacked) throw std::runtime_error("a transcript cannot be unpacked");
    const ByteView transcript = *unpacked;
    by_place_.clear();
    for (wire::Reader reader(transcript); !reader.done();) {
        const auto begin_part = [&](const line::Heading& heading) {
            by_place_.emplace_back(heading.place, script_.size());
            script_.push_back({heading, reader.rest()});
        };
        const auto begin_nameless_part = [&](const line::AtAddressee& at) {
            begin_part({static_cast<std::uint32_t>(at.place.run + 1), at.place});
        };
        const wire::Overloaded read{begin_part,
                                    begin_nameless_part,
                                    [&](const line::TurnedAway& input) { turned_away_.push_back(input); },
                                    [&](const line::OutOfTime& end) { out_of_time_.push_back(end); },
                                    [&](const line::Resumed& resumed) { resumed_.push_back(resumed); },
                                    [&](const line::Killed& killed) { killed_.push_back(killed); },
                                    [&](const line::Shown& shown) { shown_.push_back(shown); },
                                    [&](const line::Waits& waits) { waits_.push_back(waits); },
                                    [](const auto& /*other*/) {}};
        const bool is_read = wire::read_frame<line::Any>(reader, read);
        if (is_read && !(turned_away_.empty() && out_of_time_.empty() && resumed_.empty() && killed_.empty() &&
                         shown_.empty() && waits_.empty()))
            continue;
        if (!is_read || script_.empty()) throw std::runtime_error("a transcript is malformed");
        ByteView& lines = script_.back().lines;
        lines = {lines.data(), reader.rest().data()};
        script_.back().end = transcript.size() - reader.rest().size();
    }
    std::ranges::sort(by_place_);
    std::ranges::sort(waits_, {}, &line::Waits::place);
}

const line::TurnedAway* Transcriber::find_turned_away() const {
    return line_of_run(turned_away_, place_.run);
}

void Transcriber::note_turned_away(bool is_final, bool was_tried) {
    if (mode_ == Mode::writing)
        wire::put_frame<line::Any>(written_last_, line::TurnedAway{place_.run, is_final, was_tried});
}

const line::Resumed* Transcriber::find_resumed() const {
    return line_of_run(resumed_, place_.run);
}

void Transcriber::note_resumed(LogIndex had_run_in, std::optional<wire::Fixed64> skipped) {
    if (mode_ == Mode::writing)
        wire::put_frame<line::Any>(written_last_, line::Resumed{place_.run, had_run_in, skipped});
}

const line::Killed* Transcriber::find_killed(std::string_view process) const {
    const auto of_run = std::ranges::equal_range(killed_, place_.run, {}, &line::Killed::run);
    const auto found = std::ranges::find(of_run, wire::Fixed64{hash64(process)}, &line::Killed::process);
    return found == of_run.end() ? nullptr : &*found;
}

std::uint64_t Transcriber::settle_kill(std::string_view process, std::uint64_t own) {
    if (settles_inputs()) {
        const line::Killed* const logged = find_killed(process);
        return logged == nullptr ? 0 : logged->dropped_inputs;
    }
    if (mode_ == Mode::writing)
        wire::put_frame<line::Any>(written_last_, line::Killed{place_.run, wire::Fixed64{hash64(process)}, own});
    return own;
}

const line::Shown* Transcriber::find_shown() const {
    return line_of_run(shown_, place_.run);
}

bool Transcriber::note_shown(wire::Fixed64 version, ByteView state) {
    if (mode_ == Mode::writing) wire::put_frame<line::Any>(written_last_, line::Shown{place_.run, version, state});
    return mode_ == Mode::writing;
}

const line::Waits* Transcriber::find_wait() const {
    const auto found = std::ranges::lower_bound(waits_, place_, {}, &line::Waits::place);
    return found == waits_.end() || found->place != place_ ? nullptr : &*found;
}

void Transcriber::note_wait(bool is_turned_away) {
    wire::put_frame<line::Any>(written_last_, line::Waits{place_, is_turned_away});
    went_by_clock_ = true;
}

const line::PlaceInTick* Transcriber::find_end(std::uint32_t logged_runs, TickWork work) const {
    for (const line::OutOfTime& end : out_of_time_) {
        if (end.logged_runs == logged_runs && end.work == work) return &end.before;
    }
    return nullptr;
}

bool Transcriber::note_end(const line::OutOfTime& end) {
    if (mode_ != Mode::writing) return false;
    wire::put_frame<line::Any>(written_last_, end);
    went_by_clock_ = true;
    return true;
}

void Transcriber::name_addressee(Turn& turn) {
    catch_up(turn, turn.logged_runs - 1);
    for (std::size_t at = next_; at < script_.size() && script_[at].heading.logged_runs == turn.logged_runs; ++at) {
        if (script_[at].heading.process.empty()) script_[at].heading.process = addressee_;
    }
}

void Transcriber::write_heading(const Turn& turn, const Process& process) {
    if (process.name() == addressee_) return wire::put_frame<line::Any>(written_, line::AtAddressee{place_});
    wire::put_frame<line::Any>(written_, line::Heading{turn.logged_runs, place_, process.name()});
}

// The parts before it go first, because a consumer's ids follow from the order of all the shard's records.
void Transcriber::find_lines(Turn& turn, const Process& process) {
    const auto found = std::ranges::lower_bound(by_place_, std::pair(place_, next_));
    if (found == by_place_.end() || found->first != place_ || script_[found->second].heading.process != process.name())
        return;
    while (next_ < found->second) adopt_next(turn);
    lines_ = script_[next_++].lines;
}

void Transcriber::finish_lines(Turn& turn, Process& process, Cause cause) {
    Buffer& reply = turn.workspace.reply;
    if (mode_ != Mode::following) {
        // After any other event the buffer still has the reply to an earlier input, which may be of another shard.
        if (cause == Cause::input && !reply.empty()) pass(turn, process, line::Reply{reply.view()});
        return;
    }
    const ByteView logged =
        lines_.empty() ? ByteView{}
                       : adopt_lines(turn, process, std::exchange(lines_, {}), std::exchange(has_failed_, false));
    if (cause != Cause::input) return;
    reply.clear();
    reply.append(logged);
}

void Transcriber::adopt_next(Turn& turn) {
    const auto& [heading, lines, end] = script_[next_++];
    ProcessTable& processes = turn.shard.processes;
    // A caller may be holding the process, so only one that is made here may be tidied away.
    const bool is_known = processes.find(heading.process) != nullptr;
    Process& process = processes.find_or_add(heading.process);
    adopt_lines(turn, process, lines, /*has_failed=*/false);
    if (!is_known) processes.tidy(process);
}

}  // namespace tandem::runtime
