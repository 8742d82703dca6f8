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
    ByteView digests;
};

struct Item {
    std::uint64_t total = 0;  // With this event.
    LogIndex index{};
    std::uint32_t fingerprint = 0;
    std::uint16_t name_size = 0;
    char digest = 0;
};

// Bounds the trail when the host drops notes. The total still covers what is forgotten.
constexpr std::size_t longest_trail = std::size_t{32} << 20U;

class TrailReader {
public:
    explicit TrailReader(ByteView trail) : rest(trail) {}

    bool next() {
        if (rest.empty()) return false;
        std::memcpy(&item, rest.data(), sizeof item);
        process = rest.substr(sizeof item, item.name_size);
        rest.remove_prefix(sizeof item + item.name_size);
        return true;
    }
    [[nodiscard]] Mismatch mismatch(bool exact) const {
        return {exact, std::string(process), item.fingerprint, item.index};
    }

    Item item;
    ByteView process;
    ByteView rest;
};

}  // namespace

void Digests::record(std::uint64_t digest, std::string_view process, std::uint32_t fingerprint, LogIndex index) {
    if (trail_.size() > longest_trail) forget(count_ - forgotten_, trail_.size());
    // One-to-one in the old total, so a difference can only be undone by another one.
    total_ = (std::rotl(total_, 23) ^ digest) * 0x9E3779B97F4A7C15U;
    ++count_;
    const Item item{total_, index, fingerprint, static_cast<std::uint16_t>(process.size()), static_cast<char>(digest)};
    char* const end = trail_.reserve(sizeof item + process.size());
    std::memcpy(end, &item, sizeof item);
    std::memcpy(end + sizeof item, process.data(), process.size());
    trail_.grow(sizeof item + process.size());
}

void Digests::propose(Buffer& note) {
    std::string digests;
    for (TrailReader trail(trail_.view().substr(proposed_bytes_)); trail.next();) digests += trail.item.digest;
    const std::uint64_t first = count_ - digests.size();
    wire::put(note, Note{parks_, first, wire::Fixed64{total_}, digests});
    proposed_bytes_ = trail_.size();
}

std::optional<Mismatch> Digests::check(ByteView note) {
    const std::optional<Note> theirs = wire::decode<Note>(note);
    if (!theirs || theirs->parks != parks_) {
        TANDEM_RARE("digests from before a park");
        return std::nullopt;
    }
    const std::uint64_t end = theirs->first + theirs->digests.size();
    if (end <= forgotten_) return std::nullopt;
    TrailReader trail(trail_.view());
    for (std::uint64_t event = forgotten_; event < end; ++event) {
        if (!trail.next()) return trail.mismatch(false);
        if (event >= theirs->first && trail.item.digest != theirs->digests[event - theirs->first]) {
            return trail.mismatch(true);
        }
    }
    if (wire::Fixed64{trail.item.total} != theirs->total) return trail.mismatch(false);
    forget(end - forgotten_, trail_.size() - trail.rest.size());
    return std::nullopt;
}

void Digests::forget(std::uint64_t events, std::size_t bytes) {
    constexpr std::size_t burst = std::size_t{32} << 10U;
    forgotten_ += events;
    proposed_bytes_ -= std::min(proposed_bytes_, bytes);
    trail_.consume(bytes);
    if (bytes > burst && trail_.empty()) trail_ = Buffer();  // The shard has gone quiet, so give the memory back.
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
    forgotten_ = count_;
}

}  // namespace tandem::runtime
