// The digests of a shard's latest numbered inputs. A process keeps only each producer's first and latest, so these are
// what tells a repeat from a different input under a number in between.
#pragma once

#include <algorithm>
#include <vector>

#include "protocol/input_notes.hpp"
#include "protocol/requests.hpp"
#include "runtime/limits.hpp"

namespace tandem::runtime {

// Adding only appends, which costs no cache miss. Searching is slower, and is needed only for a repeat.
class RecentInputs {
public:
    void add(const request::Input& input, InputDigest digest) {
        if (items_.size() == 2 * limits::recent_inputs) {
            items_.erase(items_.begin(), items_.begin() + limits::recent_inputs);
        }
        items_.push_back(key_of(input) | (digest & digest_mask));
    }

    // False also if the input that had this number is no longer among them.
    [[nodiscard]] bool had_other_input(const request::Input& input, InputDigest digest) const {
        const std::uint64_t key = key_of(input);
        const auto found = std::find_if(items_.rbegin(), items_.rend(),
                                        [&](std::uint64_t item) { return (item ^ key) <= digest_mask; });
        return found != items_.rend() && ((*found ^ digest) & digest_mask) != 0;
    }

    void save(Buffer& out) const {
        wire::put(out, ByteView(reinterpret_cast<const char*>(items_.data()), items_.size() * sizeof items_[0]));
    }
    void load(wire::Reader& in) {
        const auto bytes = in.get<ByteView>();
        items_.resize(std::min(bytes.size() / sizeof items_[0], 2 * limits::recent_inputs));
        bytes.copy(reinterpret_cast<char*>(items_.data()), items_.size() * sizeof items_[0]);
    }

private:
    // The key has most of the bits, because a false match refuses an honest repeat.
    static constexpr std::uint64_t digest_mask = 0xffff;

    static std::uint64_t key_of(const request::Input& input) {
        constexpr std::uint64_t spread = 0x9e37'79b9'7f4a'7c15;
        return (((hash64(input.process) ^ static_cast<std::uint64_t>(input.producer)) * spread + input.seq) * spread) &
               ~digest_mask;
    }

    std::vector<std::uint64_t> items_;  // Oldest first. Each is a key, and the low bits of a digest.
};

}  // namespace tandem::runtime
