#include "runtime/snapshot/digests.hpp"

#include <algorithm>

#include "base/rare.hpp"

namespace tandem::runtime {
namespace {

struct Note {
    std::uint64_t parks = 0;
    std::uint64_t first = 0;  // How many events came before these.
    wire::Fixed64 total{};    // With the last of these.
    ByteView digests;
};

}  // namespace

Digests::Event Digests::event_at(std::uint64_t event) const {
    return word_at<Event>(trail_.view().end() - (count_ - event) * sizeof(Event));
}

void Digests::keep_name(const std::string& process) {
    if (!trail_.empty()) kept_names_.push_back({count_, &process, process});
}

void Digests::propose(Buffer& note) {
    const std::uint64_t first = std::max(std::exchange(proposed_, count_), forgotten());
    std::string digests(count_ - first, '\0');
    for (std::uint64_t event = first; char& digest : digests) digest = event_at(event++).digest();
    wire::put(note, Note{parks_, first, wire::Fixed64{total_}, digests});
}

std::optional<Mismatch> Digests::check(ByteView note) {
    const std::optional<Note> theirs = wire::decode<Note>(note);
    if (!theirs || theirs->parks != parks_) {
        TANDEM_RARE("digests from before a park");
        return std::nullopt;
    }
    const std::uint64_t end = theirs->first + theirs->digests.size();
    if (end <= forgotten()) return std::nullopt;
    if (end <= count_ && wire::Fixed64{event_at(end - 1).total} == theirs->total) {
        forget(end - forgotten());
        return std::nullopt;
    }
    if (trail_.empty()) return Mismatch{};
    const std::uint64_t shared_end = std::min(end, count_);
    for (std::uint64_t event = std::max(theirs->first, forgotten()); event < shared_end; ++event) {
        if (event_at(event).digest() != theirs->digests[event - theirs->first]) {
            return mismatch_at(event, true);
        }
    }
    return mismatch_at(shared_end - 1, false);
}

Mismatch Digests::mismatch_at(std::uint64_t event, bool exact) const {
    const Event found = event_at(event);
    const auto kept = std::ranges::find_if(
        kept_names_, [&](const KeptName& name) { return name.events_before > event && name.address == found.process; });
    const std::uint64_t entries_ago = (latest_index_ - LogIndex{found.index_and_digest >> 8U}) & 0xFFFFFFU;
    return {exact, kept == kept_names_.end() ? *found.process : kept->name, found.fingerprint,
            latest_index_ - entries_ago};
}

void Digests::forget(std::size_t events) {
    constexpr std::size_t burst = 1024;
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
    total_ = static_cast<std::uint64_t>(in.get<wire::Fixed64>());
    in.read(count_);
    in.read(parks_);
}

}  // namespace tandem::runtime
