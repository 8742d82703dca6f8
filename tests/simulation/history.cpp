#include "simulation/history.hpp"

namespace tandem::sim {
namespace {

constexpr std::chrono::seconds longest_pause{5};

}  // namespace

void History::add_wait(Instant start, Instant end, const char* what, const std::string& cell) {
    const auto found = cells_.find(cell);
    if (!found->second.exempt) waits_.push_back({start, end, what, &found->first});
}

std::uint64_t History::on_sent(const std::string& cell, const std::string& client) {
    std::vector<Input>& inputs = cells_[cell].inputs[client];
    inputs.push_back({world_.now()});
    ++owed_;
    return inputs.size();
}

void History::on_acknowledged(const std::string& cell, const std::string& client, std::uint64_t number,
                              ByteView reply) {
    OfCell& of_cell = cells_[cell];
    Input& input = of_cell.inputs[client][number - 1];
    input.acknowledged = true;
    add_wait(input.sent, world_.now(), "an acknowledgement", cell);
    if (const auto mark = decode_message<Mark>(reply)) on_read(cell, 0, *mark);
}

void History::on_record(const std::string& cell, std::uint64_t number, ByteView message) {
    OfCell& of_cell = cells_[cell];
    std::vector<Seen>& notes = of_cell.notes;
    const std::optional<Note> note = decode_message<Note>(message);
    if (!note || number > notes.size() + 1) return world_.fail("record {} of {} is not its next note", number, cell);
    add_wait(instant_of(note->time), world_.now(), "a record", cell);
    if (number <= notes.size()) {
        if (notes[number - 1].note.chain != note->chain)
            world_.fail("readers disagree on record {} of {}", number, cell);
        return;
    }
    if (note->chain != note->extend(notes.empty() ? 0 : notes.back().note.chain)) {
        world_.fail("record {} of {} does not follow from the one before", number, cell);
    }
    if (!notes.empty() && note->time < notes.back().note.time) world_.fail("the clock of {} went back", cell);
    if (note->time > world_.true_time()) world_.fail("the clock of {} runs ahead", cell);
    owed_ += static_cast<std::int64_t>(note->sent_to.size()) + (note->alarm ? 1 : 0) - 1;
    notes.push_back({*note, world_.now()});
    of_cell.known = std::max(of_cell.known, number);
}

void History::on_read(const std::string& cell, std::uint64_t floor, Mark mark) {
    OfCell& of_cell = cells_[cell];
    if (mark.notes < floor)
        world_.fail("a read of {} showed {} events after {} had been seen", cell, mark.notes, floor);
    if (mark.notes > 0) of_cell.marks.push_back(mark);
    of_cell.known = std::max(of_cell.known, mark.notes);
}

std::uint64_t History::notes_seen(const std::string& cell) const {
    const auto found = cells_.find(cell);
    return found == cells_.end() ? 0 : found->second.notes.size();
}

bool History::complete() const {
    return owed_ == 0 &&
           std::ranges::all_of(cells_, [](const auto& cell) { return cell.second.known == cell.second.notes.size(); });
}

Duration History::check() {
    for (const auto& [name, cell] : cells_) {
        check_inputs(name, cell);
        check_timers(name, cell);
        for (const Mark& mark : cell.marks) {
            if (mark.notes <= cell.notes.size() && cell.notes[mark.notes - 1].note.chain == mark.chain) continue;
            world_.fail("a reply or read showed a state of {} after {} events that its records lack", name, mark.notes);
        }
    }
    check_messages();
    return check_waits();
}

std::vector<Duration> History::waits_begun(Instant start, Instant end) const {
    std::vector<Duration> lengths;
    for (const Wait& wait : waits_) {
        if (wait.start >= start && wait.start < end) lengths.push_back(wait.end - wait.start);
    }
    std::ranges::sort(lengths);
    return lengths;
}

void History::check_inputs(const std::string& name, const OfCell& cell) {
    for (const auto& [client, inputs] : cell.inputs) {
        std::uint64_t applied = 0;
        for (const auto& [note, at] : cell.notes) {
            if (note.cause != Cause::input || note.from != client) continue;
            if (note.number != applied + 1 || applied == inputs.size()) {
                return world_.fail("{} applied input {} of {} after input {}", name, note.number, client, applied);
            }
            add_wait(inputs[applied++].sent, at, "an input's record", name);
        }
        if (applied == inputs.size()) continue;
        world_.fail("{} lacks input {} of {}, which was {}acknowledged", name, applied + 1, client,
                    inputs[applied].acknowledged ? "" : "not ");
    }
}

void History::check_timers(const std::string& name, const OfCell& cell) {
    std::map<std::uint64_t, const Note*> pending;
    for (std::uint64_t number = 1; number <= cell.notes.size(); ++number) {
        const auto& [note, at] = cell.notes[number - 1];
        if (note.alarm) pending[number] = &note;
        if (note.cause != Cause::timer) continue;
        const auto setter = pending.extract(note.number);
        if (!setter || setter.mapped()->chain != note.their_chain)
            return world_.fail("a timer of {} fired that was not pending", name);
        const Time due = setter.mapped()->alarm.value_or(Time{});
        if (note.time < due) world_.fail("a timer of {} fired early", name);
        add_wait(instant_of(due), at, "a timer", name);
    }
    if (!pending.empty()) world_.fail("the timer that {} set in event {} never fired", name, pending.begin()->first);
}

void History::check_messages() {
    struct Pair {
        std::vector<const Seen*> sent;
        std::vector<const Seen*> received;
    };
    std::map<std::pair<std::string, std::string>, Pair> pairs;
    for (const auto& [name, cell] : cells_) {
        for (const Seen& seen : cell.notes) {
            for (const std::string& receiver : seen.note.sent_to) pairs[{name, receiver}].sent.push_back(&seen);
            if (seen.note.cause == Cause::message) pairs[{seen.note.from, name}].received.push_back(&seen);
        }
    }
    for (const auto& [ends, pair] : pairs) {
        const auto& [sender, receiver] = ends;
        const auto same = [](const Seen* sent, const Seen* received) {
            return sent->note.chain == received->note.their_chain;
        };
        const auto [sent, received] = std::ranges::mismatch(pair.sent, pair.received, same);
        if (sent != pair.sent.end() || received != pair.received.end()) {
            world_.fail("{} sent {} messages to {}, which got {}; they agree on the first {}", sender, pair.sent.size(),
                        receiver, pair.received.size(), sent - pair.sent.begin());
            continue;
        }
        for (std::size_t place = 0; place < pair.sent.size(); ++place) {
            add_wait(pair.sent[place]->at, pair.received[place]->at, "a message", receiver);
        }
    }
}

Duration History::check_waits() {
    Wait worst;
    const auto weigh = [&](const Wait& wait) {
        if (wait.end - wait.start > worst.end - worst.start) worst = wait;
    };
    std::ranges::sort(excused_);
    for (Wait wait : waits_) {
        for (const auto& [start, end] : excused_) {
            weigh({wait.start, std::min(start, wait.end), wait.what, wait.cell});
            if (start <= wait.end) wait.start = std::max(wait.start, std::min(end, wait.end));
        }
        weigh(wait);
    }
    const Duration length = worst.end - worst.start;
    if (length > longest_pause) {
        world_.fail("{} waited {:.3f} s from {:.4f} s for {}", *worst.cell, seconds(length),
                    seconds(worst.start.time_since_epoch()), worst.what);
    } else if (worst.cell != nullptr) {
        world_.trace("the longest wait: {}, {:.3f} s from {:.4f} s for {}", *worst.cell, seconds(length),
                     seconds(worst.start.time_since_epoch()), worst.what);
    }
    return length;
}

}  // namespace tandem::sim
