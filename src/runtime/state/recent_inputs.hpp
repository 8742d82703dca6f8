// The digests of a shard's latest numbered inputs. A process keeps only each producer's first and latest, so these are
// what tells a repeat from a different input under a number in between.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/version.hpp"
#include "protocol/input_notes.hpp"
#include "protocol/requests.hpp"
#include "runtime/limits.hpp"

namespace tandem::runtime {

// Adding only appends, which costs no cache miss. Searching is slower, and is needed only for a repeat.
class RecentInputs {
public:
    void add(const request::Input& input, InputDigest digest) {
        constexpr std::ptrdiff_t kept = halves * limits::recent_inputs;
        if (std::ssize(items_) >= 2 * kept) items_.erase(items_.begin(), items_.end() - kept);
        const std::uint64_t key = key_of(input);
        items_.push_back(key | (digest & digest_mask));
        items_.push_back(key_of_high_half(key) | (digest >> half_bits));
    }

    // Empty if the input that had this number is no longer among them.
    [[nodiscard]] std::optional<bool> had_other_input(const request::Input& input, InputDigest digest) const {
        const std::uint64_t key = key_of(input);
        const auto found = std::find_if(items_.rbegin(), items_.rend(),
                                        [&](std::uint64_t item) { return (item ^ key) <= digest_mask; });
        if (found == items_.rend()) return std::nullopt;
        if (((*found ^ digest) & digest_mask) != 0) return true;
        if (found == items_.rbegin()) return false;
        const std::uint64_t high_half = *std::prev(found) ^ key_of_high_half(key);
        return high_half <= digest_mask && high_half != digest >> half_bits;
    }

    // Where the next will be written, for prefetching.
    [[nodiscard]] const void* end() const { return items_.data() + items_.size(); }

    void save(Buffer& out) const {
        wire::put(out, ByteView(reinterpret_cast<const char*>(items_.data()), items_.size() * sizeof items_[0]));
    }
    void load(wire::Reader& in) {
        const auto bytes = in.get<ByteView>();
        items_.resize(std::min(bytes.size() / sizeof items_[0], 2 * halves * limits::recent_inputs));
        bytes.copy(reinterpret_cast<char*>(items_.data()), items_.size() * sizeof items_[0]);
    }

private:
    // The key has most of the bits, because a false match refuses an honest repeat.
    static constexpr std::uint64_t digest_mask = 0xffff;
    static constexpr unsigned half_bits = 16;
    static constexpr std::size_t halves = 2;

    static std::uint64_t key_of_high_half(std::uint64_t key) { return key ^ ~digest_mask; }

    static std::uint64_t key_of(const request::Input& input) {
        constexpr std::uint64_t spread = 0x9e37'79b9'7f4a'7c15;
        return (((hash64(input.process) ^ static_cast<std::uint64_t>(input.producer)) * spread + input.seq) * spread) &
               ~digest_mask;
    }

    // Oldest first. Each is a key and the low half of a digest. The next has the high half, unless 0.5.0 saved it.
    std::vector<std::uint64_t> items_;
};

}  // namespace tandem::runtime
