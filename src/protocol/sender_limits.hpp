// What a token that names its messages or its consumer is limited to, in the form that is logged with its inputs and
// kept with its producers. From protocol 10 on. It names no token, so one that is made anew goes on where another was.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/buffer.hpp"
#include "base/hash.hpp"

namespace tandem {

// A shard's refusals, which a gateway turns into denials. The first is protocol 10's.
inline constexpr std::string_view producer_is_anothers =
    "a token with other rights has used this producer's name for this process: send under another name";
inline constexpr std::string_view producer_has_other_owner =
    "this producer belongs to the token that first used it. Send under another producer's name, or with a token from "
    "`tandem token create NAME --as THAT-TOKEN`";

inline bool is_denial(std::string_view refusal) {
    return refusal == producer_is_anothers || refusal == producer_has_other_owner;
}

// Four bytes for the consumer and four for each message, or none for a token without such limits.
class SenderLimits {
public:
    explicit SenderLimits(ByteView bytes) : bytes_(bytes) {}

    static std::string encode(std::string_view consumer, std::vector<std::string> messages) {
        std::ranges::sort(messages);
        messages.erase(std::ranges::unique(messages).begin(), messages.end());
        std::string bytes = mark_of(consumer);
        for (const std::string& message : messages) bytes += mark_of(message);
        return bytes;
    }

    [[nodiscard]] bool allows(std::string_view message) const { return bytes_.empty() || has(mark_of(message)); }

    // Equal for two tokens that may send the same.
    [[nodiscard]] ByteView messages() const { return bytes_.substr(consumer().size()); }

    // Whether these allow all that the others do.
    [[nodiscard]] bool covers(SenderLimits other) const {
        if (bytes_.empty() || bytes_ == other.bytes_) return true;
        if (other.bytes_.empty() || (consumer() != mark_of("") && consumer() != other.consumer())) return false;
        for (std::size_t at = mark_bytes; at < other.bytes_.size(); at += mark_bytes) {
            if (!has(other.bytes_.substr(at, mark_bytes))) return false;
        }
        return true;
    }

    // For the positions that its token raises, given the reach of its prefix (position_requests.hpp).
    [[nodiscard]] std::uint64_t own_reach(std::uint64_t of_prefix) const {
        return bytes_.empty() ? of_prefix : hash64(messages(), of_prefix);
    }

private:
    static constexpr std::size_t mark_bytes = 4;

    static std::string mark_of(std::string_view name) {
        std::string mark;
        for (std::uint64_t hash = hash64(name); mark.size() < mark_bytes; hash >>= 8U) mark += static_cast<char>(hash);
        return mark;
    }
    [[nodiscard]] ByteView consumer() const { return bytes_.substr(0, mark_bytes); }
    [[nodiscard]] bool has(ByteView message) const {
        for (std::size_t at = mark_bytes; at < bytes_.size(); at += mark_bytes) {
            if (bytes_.substr(at, mark_bytes) == message) return true;
        }
        return false;
    }

    ByteView bytes_;
};

}  // namespace tandem
