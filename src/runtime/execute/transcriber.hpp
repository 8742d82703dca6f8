// Writes the running entry's transcript (protocol/transcript.hpp), or follows the one that the log has. A copy that
// follows keeps the logged records and replies, in their logged order, whatever its own handlers do. Its digests still
// cover what they did, so a handler that differs is found all the same.
#pragma once

#include <variant>
#include <vector>

#include "runtime/flow/handler_time.hpp"
#include "runtime/state/process.hpp"

namespace tandem::runtime {

struct Turn;

// The last is done outside Ticks: the rest of broadcasts that can wait no longer.
enum class TickWork : std::uint8_t { timers, broadcasts, backlogs, overdue_broadcasts };

// A transcript is frames of this family.
namespace line {

// Names one event that was given to a process, in a way that no other group's handlers can change (execute/run.hpp).
struct Place {
    std::uint64_t run = 0;
    std::uint32_t nth = 0;
    friend auto operator<=>(const Place&, const Place&) = default;
};

// The lines up to the next heading are of this event.
struct Heading {
    std::uint32_t logged_runs = 0;
    Place place;
    ByteView process;
};

// Short for the heading of an event of the process that a logged letter or request is addressed to.
struct AtAddressee {
    Place place;
};

struct Record {
    ByteView message;
};

struct DeferredReply {
    Claim claim;
    ByteView message;
};

// To the event's own input. It comes last.
struct Reply {
    ByteView reply;
};

// The process parked on the event, which has no other line.
struct Failure {
    ByteView reason;
};

// The event waits for a deploy (deploy/coming.hpp), and has no other line.
struct PutOff {
    bool has_run = false;  // It ran on trial, and was undone.
};

// After this event the process was held back for the time that it had taken (protocol_10/overruns.hpp). It comes last.
struct Overran {};

// The event made a call to a service that has no name, and so drew this count for its key.
struct CallCount {
    ProducerId counter{};
    std::uint64_t count = 0;
};

// After this input, those of its process were limited for the time that they had taken.
struct SlowInputs {
    std::uint32_t per_tick = 0;
};

// This event made the transcript so long that the entry's further work was left to Ticks.
struct FilledEntry {};

// The rest are from protocol 10 on. They come at the end of the transcript, under no heading.

// The input of this logged run was new, and was not taken.
struct TurnedAway {
    std::uint64_t run = 0;
    bool is_final = false;   // Its client will not send it again.
    bool was_tried = false;  // It was given to its process, which could not decode it or put it off.
};

struct PlaceInTick {
    std::int64_t major = 0;
    std::uint64_t minor = 0;
    ByteView process;
    friend auto operator<=>(const PlaceInTick&, const PlaceInTick&) = default;
};

// That part of a Tick ended before this place (protocol_10/tick_part.hpp).
struct OutOfTime {
    std::uint32_t logged_runs = 0;
    TickWork work = TickWork::timers;
    PlaceInTick before;
};

// The command of this logged run resumed its process.
struct Resumed {
    std::uint64_t run = 0;
    LogIndex had_run_in{};  // Zero unless the process was parked on an event that had run before (reruns.hpp).
    std::optional<wire::Fixed64> skipped;  // A hash of the event.
};

// The command of this logged run killed that process.
struct Killed {
    std::uint64_t run = 0;
    wire::Fixed64 process{};  // A hash, since the command may be an erasure.
    std::uint64_t dropped_inputs = 0;
};

// The read of this logged run showed that state (showing.hpp).
struct Shown {
    std::uint64_t run = 0;
    wire::Fixed64 version{};
    ByteView state;
};

// The event at this place was told to wait (flow/scheduler.hpp). From protocol 11 on, it replaces Overran, SlowInputs,
// FilledEntry and OutOfTime.
struct Waits {
    Place place;
    bool is_turned_away = false;  // It is an input, and waits at its gateway.
};

using Any = std::variant<Heading, AtAddressee, Record, DeferredReply, Reply, Failure, PutOff, Overran, TurnedAway,
                         OutOfTime, CallCount, Resumed, SlowInputs, Killed, FilledEntry, Shown, Waits>;

}  // namespace line

class Transcriber {
public:
    explicit Transcriber(HandlerTime& handler_time) : handler_time_(handler_time) {}

    void begin_entry(const Turn& turn);
    // Empty unless this run of the entry has written a transcript. Valid until the next entry.
    [[nodiscard]] std::optional<ByteView> written();
    // Whether it says that work was left undone for lack of time. Another copy would do more or less of that.
    [[nodiscard]] bool went_by_clock() const { return went_by_clock_; }
    void note_went_by_clock() { went_by_clock_ = true; }
    [[nodiscard]] bool is_writing() const { return mode_ == Mode::writing; }
    // How much of the transcript comes before the logged run that has just begun. It is the same on every copy.
    [[nodiscard]] std::size_t bytes_so_far() const { return next_ == 0 ? written_.size() : script_[next_ - 1].end; }
    // Adopts the lines of the events that have not come about on this copy, though they were due by that logged run.
    void catch_up(Turn& turn, std::uint32_t logged_runs) {
        while (next_ < script_.size() && script_[next_].heading.logged_runs <= logged_runs) adopt_next(turn);
    }

    void begin_run(std::uint64_t id) {
        place_ = {id, 0};
        addressee_ = {};
        may_have_lines_ = next_ < script_.size();
    }
    // After `begin_run`, if the run is that of a letter or request. Those come about on every copy.
    void address_run(Turn& turn, ByteView addressee) {
        addressee_ = addressee;
        may_have_lines_ = may_have_lines_ && script_[next_].heading.logged_runs <= place_.run + 1;
        if (may_have_lines_) name_addressee(turn);
    }

    // These two enclose all that comes of giving an event to a process.
    [[gnu::always_inline]] void begin_event(Turn& turn, const Process& process) {
        ++place_.nth;
        has_heading_ = false;
        if (may_have_lines_) find_lines(turn, process);
    }
    [[gnu::always_inline]] void end_event(Turn& turn, Process& process, Cause cause) {
        if (cause == Cause::input || !lines_.empty()) finish_lines(turn, process, cause);
    }

    // Returns the line that takes effect in place of this one, if any does.
    template <class Line>
    std::optional<Line> pass(const Turn& turn, const Process& process, const Line& own) {
        if (mode_ == Mode::following) return take<Line>(lines_);
        if (mode_ == Mode::writing) {
            if (!std::exchange(has_heading_, true)) write_heading(turn, process);
            wire::put_frame<line::Any>(written_, own);
            if (written_.size() > limits::transcript_bytes) [[unlikely]]
                handler_time_.ask_for_sample();  // So that the scheduler learns of it.
        }
        return own;
    }

    // For an event on which the process parks. False if the log shows that it ran well, and so has its lines.
    bool note_failure(const Turn& turn, const Process& process, ByteView reason) {
        const bool is_agreed = pass(turn, process, line::Failure{reason}).has_value();
        has_failed_ = !lines_.empty();
        return is_agreed;
    }

    // Whether the event is put off at that point. The log overrules this copy's `own` verdict.
    bool puts_off(const Turn& turn, const Process& process, line::PutOff point, bool own) {
        if (mode_ != Mode::following) return own && pass(turn, process, point);
        ByteView lines = lines_;
        const std::optional<line::PutOff> logged = take<line::PutOff>(lines);
        return logged && logged->has_run == point.has_run;
    }

    // How the present event failed when the primary ran it.
    [[nodiscard]] std::optional<line::Failure> logged_failure() const {
        ByteView lines = lines_;
        return take<line::Failure>(lines);
    }
    // What is left of the present event's, if the log has its transcript.
    [[nodiscard]] std::optional<ByteView> logged_lines() const {
        return mode_ == Mode::following ? std::optional(lines_) : std::nullopt;
    }
    [[nodiscard]] bool logs_a_failure() const {
        return lines_.starts_with(char{wire::tag_of<line::Any, line::Failure>});
    }
    // Whether the log shows that a primary has been through the present event with no failure.
    [[nodiscard]] bool has_run_well() const { return mode_ == Mode::following && !logs_a_failure(); }

    // Whether the log has settled what becomes of each new input. All are then taken but those that it turned away.
    [[nodiscard]] bool settles_inputs() const { return mode_ == Mode::following; }
    // These two are for the input of the present run.
    [[nodiscard]] const line::TurnedAway* find_turned_away() const;
    void note_turned_away(bool is_final, bool was_tried);

    // Likewise for its command.
    [[nodiscard]] const line::Resumed* find_resumed() const;
    void note_resumed(LogIndex had_run_in, std::optional<wire::Fixed64> skipped);
    [[nodiscard]] const line::Killed* find_killed(std::string_view process) const;
    // How many inputs the kill drops. The log overrules this copy's `own` count.
    std::uint64_t settle_kill(std::string_view process, std::uint64_t own);

    // And for its read. False if this copy may not decide what is logged.
    [[nodiscard]] const line::Shown* find_shown() const;
    bool note_shown(wire::Fixed64 version, ByteView state);

    // Gives a place to something that may be told to wait, and is not an event that has begun.
    void take_place() { ++place_.nth; }
    [[nodiscard]] bool has_waits() const { return !waits_.empty(); }
    // These two are for the present place. That of an input is the first of its run.
    [[nodiscard]] const line::Waits* find_wait() const;
    void note_wait(bool is_turned_away);

    // Null unless the log has that part of the Tick end early.
    [[nodiscard]] const line::PlaceInTick* find_end(std::uint32_t logged_runs, TickWork work) const;
    // False if this copy may not decide that.
    bool note_end(const line::OutOfTime& end);

private:
    enum class Mode : std::uint8_t { off, writing, following };

    struct Part {
        line::Heading heading;
        ByteView lines;
        std::size_t end = 0;  // In the transcript.
    };

    template <class Line>
    static std::optional<Line> take(ByteView& lines) {
        if (!lines.starts_with(static_cast<char>(wire::tag_of<line::Any, Line>))) return std::nullopt;
        wire::Reader reader(lines.substr(1));
        const auto taken = reader.get<Line>();
        lines = reader.rest();
        return taken;
    }

    void read_script(ByteView logged);
    void name_addressee(Turn& turn);
    void write_heading(const Turn& turn, const Process& process);
    void find_lines(Turn& turn, const Process& process);
    void finish_lines(Turn& turn, Process& process, Cause cause);
    void adopt_next(Turn& turn);

    Mode mode_ = Mode::off;
    bool has_heading_ = false;
    bool went_by_clock_ = false;
    bool may_have_lines_ = false;  // For the present run, when following.
    bool has_failed_ = false;      // The present event, which has lines left.
    line::Place place_;
    ByteView addressee_;
    ByteView lines_;  // What is left of the present event's, when following.
    std::size_t next_ = 0;
    HandlerTime& handler_time_;
    std::vector<Part> script_;
    std::vector<std::pair<line::Place, std::size_t>> by_place_;  // Sorted, with each part's place in `script_`.
    std::vector<line::TurnedAway> turned_away_;                  // By run.
    std::vector<line::OutOfTime> out_of_time_;
    std::vector<line::Resumed> resumed_;  // By run.
    std::vector<line::Killed> killed_;    // By run.
    std::vector<line::Shown> shown_;      // By run.
    std::vector<line::Waits> waits_;      // By place.
    Buffer written_;
    Buffer written_last_;  // The lines that have no heading.
    Buffer scratch_;  // A long transcript is logged compressed. This has the form that it was not made or given in.
};

}  // namespace tandem::runtime
