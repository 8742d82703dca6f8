#include "runtime/digests.hpp"

#include <algorithm>
#include <bit>

#include "base/rare.hpp"

namespace tandem::runtime {
namespace {

struct Note {
    std::uint64_t parks = 0;
    std::uint64_t first = 0;  // How many events came before these.
    wire::Fixed64 total{};    // With the last of these.
    std::string digests;
};

// Bounds the trail when the host drops notes. The total still covers what is forgotten.
constexpr std::size_t longest_trail = 1U << 20U;

}  // namespace

void Digests::record(std::uint64_t digest, std::string_view process, std::uint32_t fingerprint, LogIndex index) {
    if (trail_.size() == longest_trail) forget_before(count() - longest_trail / 2);
    // One-to-one in the old total, so a difference can only be undone by another one.
    total_ = (std::rotl(total_, 23) ^ digest) * 0x9E3779B97F4A7C15U;
    trail_.push_back(
        {total_, index, fingerprint, static_cast<std::uint16_t>(process.size()), static_cast<char>(digest)});
    names_.append(process);
}

void Digests::propose(Buffer& note) {
    const std::uint64_t first = std::max(proposed_, forgotten_);
    std::string digests;
    digests.reserve(count() - first);
    for (std::uint64_t event = first; event < count(); ++event) digests += trail_[event - forgotten_].digest;
    wire::put(note, Note{parks_, first, wire::Fixed64{total_}, std::move(digests)});
    proposed_ = count();
}

std::optional<Mismatch> Digests::check(ByteView note) {
    const std::optional<Note> theirs = wire::decode<Note>(note);
    if (!theirs || theirs->parks != parks_) {
        TANDEM_RARE("digests from before a park");
        return std::nullopt;
    }
    const std::uint64_t end = theirs->first + theirs->digests.size();
    if (end <= forgotten_) return std::nullopt;
    for (std::uint64_t event = std::max(theirs->first, forgotten_); event < std::min(end, count()); ++event) {
        if (trail_[event - forgotten_].digest != theirs->digests[event - theirs->first]) {
            return mismatch_at(event, true);
        }
    }
    if (end > count()) return trail_.empty() ? Mismatch{} : mismatch_at(count() - 1, false);
    if (wire::Fixed64{trail_[end - 1 - forgotten_].total} != theirs->total) return mismatch_at(end - 1, false);
    forget_before(end);
    return std::nullopt;
}

Mismatch Digests::mismatch_at(std::uint64_t event, bool exact) const {
    std::size_t name_start = 0;
    for (std::size_t place = 0; place < event - forgotten_; ++place) name_start += trail_[place].name_size;
    const Item& item = trail_[event - forgotten_];
    return {exact, std::string(names_.view().substr(name_start, item.name_size)), item.fingerprint, item.index};
}

void Digests::forget_before(std::uint64_t event) {
    const bool was_a_burst = event - forgotten_ > longest_trail / 1024;
    for (; forgotten_ < event; ++forgotten_) {
        names_.consume(trail_.front().name_size);
        trail_.pop_front();
    }
    if (was_a_burst && trail_.empty()) {  // The shard has gone quiet, so give the memory back.
        trail_ = {};
        names_ = {};
    }
    proposed_ = std::max(proposed_, forgotten_);
}

void Digests::save(Buffer& out) const {
    wire::put(out, wire::Fixed64{total_});
    wire::put(out, count());
    wire::put(out, parks_);
}

void Digests::load(wire::Reader& in) {
    total_ = static_cast<std::uint64_t>(in.get<wire::Fixed64>());
    in.read(forgotten_);
    in.read(parks_);
    proposed_ = forgotten_;
}

}  // namespace tandem::runtime
