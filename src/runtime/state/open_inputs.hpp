// The digests of the inputs that a producer may yet repeat. They are kept only for a producer that says with each input
// how far it has had the answers, since nothing else would bound them.
#pragma once

#include <algorithm>
#include <vector>

#include "base/fifo.hpp"
#include "protocol/input_notes.hpp"

namespace tandem::runtime {

class OpenInputs {
public:
    static constexpr std::uint64_t most_kept = 100'000;

    // For the producer's next input.
    void add(std::uint64_t seq, InputDigest digest, std::uint64_t acknowledged) {
        acknowledged_ = std::max(acknowledged_, std::min(acknowledged, seq - 1));
        digests_.push_back(digest);
        while (digests_.size() > std::min(seq - acknowledged_, most_kept)) digests_.pop_front();
    }
    // For a next input that does not say what is acknowledged.
    void drop_digests() { digests_ = {}; }

    [[nodiscard]] std::uint64_t acknowledged() const { return acknowledged_; }
    [[nodiscard]] std::size_t bytes() const { return sizeof *this + digests_.size() * sizeof(InputDigest); }
    // Of the input so many before the latest. Zero if it is not kept.
    [[nodiscard]] InputDigest digest_before_latest(std::uint64_t inputs) const {
        return inputs < digests_.size() ? digests_[digests_.size() - 1 - inputs] : 0;
    }

    // Whether only the latest input, with that number and digest, is unacknowledged.
    [[nodiscard]] bool has_only(std::uint64_t seq, InputDigest digest) const {
        return acknowledged_ + 1 == seq && digests_.size() == 1 && digests_.front() == digest;
    }

    void save(Buffer& out) const { wire::put(out, acknowledged_, std::vector(digests_.begin(), digests_.end())); }
    void load(wire::Reader& in) {
        in.read(acknowledged_);
        for (const InputDigest digest : in.get<std::vector<InputDigest>>()) digests_.push_back(digest);
    }

private:
    std::uint64_t acknowledged_ = 0;
    Fifo<InputDigest> digests_;  // The last is of the producer's latest input.
};

}  // namespace tandem::runtime
