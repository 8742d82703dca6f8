#include "runtime/snapshot/digests.hpp"

#include <algorithm>

#include "runtime/state/process_table.hpp"

namespace tandem::runtime {
namespace {

// The total before the first of its events follows, and then each digest's second byte.
struct Note {
    std::uint64_t parks = 0;
    std::uint64_t first = 0;  // How many events came before these.
    wire::Fixed64 total{};    // With the last of these.
    ByteView digests;         // The lowest byte of each.
};

}  // namespace

Digests::Event Digests::event_at(std::uint64_t event) const {
    return word_at<Event>(trail_.view().end() - (count_ - event) * sizeof(Event));
}

void Digests::keep_name(std::size_t place, std::string_view name) {
    if (!trail_.empty()) kept_names_.push_back({count_, place, std::string(name)});
}

// Undoes `record`, so that the trail need not hold the digests, which a backup that agrees never looks at.
std::uint64_t Digests::digest_between(wire::Fixed64 total_before, wire::Fixed64 total) {
    constexpr std::uint64_t inverse = 0xF1DE83E19937733DU;
    static_assert(factor * inverse == 1);
    return (static_cast<std::uint64_t>(total) * inverse) ^
           std::rotl(static_cast<std::uint64_t>(total_before), rotation);
}

void Digests::propose(Buffer& note) {
    const std::uint64_t first = std::max(std::exchange(proposed_, count_), forgotten());
    const std::size_t events = count_ - first;
    std::string digests(2 * events, '\0');
    char* const bytes = digests.data();
    const char* const trail = trail_.view().end() - events * sizeof(Event);
    wire::Fixed64 total_before = total_of(first);
    for (std::size_t place = 0; place < events; ++place) {
        const wire::Fixed64 total{word_at<Event>(trail + place * sizeof(Event)).total};
        const std::uint64_t digest = digest_between(std::exchange(total_before, total), total);
        bytes[place] = static_cast<char>(digest);
        bytes[events + place] = static_cast<char>(digest >> 8U);
    }
    wire::put(note, Note{parks_, first, wire::Fixed64{total_}, ByteView(digests).substr(0, events)});
    wire::put(note, total_of(first));
    note.append(ByteView(digests).substr(events));
    owes_note_ = false;
}

wire::Fixed64 Digests::total_of(std::uint64_t events) const {
    return wire::Fixed64{events == forgotten() ? forgotten_total_ : event_at(events - 1).total};
}

std::optional<Finding> Digests::check(ByteView note, const ProcessTable& processes) {
    wire::Reader reader(note);
    const auto theirs = reader.get<Note>();
    const std::uint64_t end = theirs.first + theirs.digests.size();
    if (!reader.ok() || theirs.parks != parks_ || end < forgotten() || end < theirs.first) return std::nullopt;

    const std::uint64_t shared_end = std::min(end, count_);
    Finding finding{.total = total_of(shared_end)};
    finding.differs = end > count_ || finding.total != theirs.total;
    if (finding.differs && !differs_) {
        const auto total_before = reader.done() ? std::nullopt : std::optional(reader.get<wire::Fixed64>());
        const bool starts_alike = theirs.first >= forgotten() && theirs.first <= count_ &&
                                  (!total_before || total_before == total_of(theirs.first));
        finding.cause = locate(theirs.first, theirs.digests, reader.rest(), starts_alike, processes);
    }
    forget(shared_end - forgotten());
    const bool is_repeated = std::exchange(has_new_primary_, false) && finding.differs;
    if (std::exchange(differs_, finding.differs) == finding.differs && !is_repeated) return std::nullopt;
    return finding;
}

// After an earlier difference the events may be out of step, and the first unlike digest is then an innocent's.
Mismatch Digests::locate(std::uint64_t first, ByteView low_bytes, ByteView high_bytes, bool starts_alike,
                         const ProcessTable& processes) const {
    const std::uint64_t shared_end = std::min(first + low_bytes.size(), count_);
    for (std::uint64_t event = std::max(first, forgotten()); event < shared_end; ++event) {
        const std::uint64_t digest = digest_between(total_of(event), total_of(event + 1));
        const std::size_t place = event - first;
        const bool is_alike = static_cast<char>(digest) == low_bytes[place] &&
                              (place >= high_bytes.size() || static_cast<char>(digest >> 8U) == high_bytes[place]);
        if (!is_alike) return mismatch_at(event, starts_alike, processes);
    }
    return shared_end == forgotten() ? Mismatch{} : mismatch_at(shared_end - 1, false, processes);
}

Mismatch Digests::mismatch_at(std::uint64_t event, bool exact, const ProcessTable& processes) const {
    const Event found = event_at(event);
    if (found.place == no_place) return {.is_of_whole_state = true};
    const auto kept = std::ranges::find_if(
        kept_names_, [&](const KeptName& name) { return name.events_before > event && name.place == found.place; });
    const std::uint32_t entries_ago = static_cast<std::uint32_t>(latest_index_) - found.index;
    return {exact, kept == kept_names_.end() ? std::string(processes.name_at(found.place)) : kept->name,
            found.fingerprint, latest_index_ - entries_ago};
}

void Digests::forget(std::size_t events) {
    constexpr std::size_t burst = 1024;
    forgotten_total_ = static_cast<std::uint64_t>(total_of(forgotten() + events));
    trail_.consume(events * sizeof(Event));
    while (!kept_names_.empty() && kept_names_.front().events_before <= forgotten()) kept_names_.pop_front();
    if (events > burst && trail_.empty()) {  // The shard has gone quiet, so give the memory back.
        trail_ = Buffer();
        kept_names_ = {};
    }
}

void Digests::save(Buffer& out) const {
    wire::put(out, wire::Fixed64{total_});
    wire::put(out, count_);
    wire::put(out, parks_);
}

void Digests::load(wire::Reader& in) {
    forgotten_total_ = total_ = static_cast<std::uint64_t>(in.get<wire::Fixed64>());
    in.read(count_);
    in.read(parks_);
}

}  // namespace tandem::runtime
