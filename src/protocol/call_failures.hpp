// From `since::ended_asks` on, the `trouble` of a request::TakeCalls may be one of these, sealed, in place of a text.
#pragma once

#include "protocol/notice.hpp"

namespace tandem {

struct CallFailures {
    struct OfCall {
        wire::Fixed64 key{};  // The low half.
        ByteView text;
    };

    ByteView latest;
    std::vector<OfCall> others;  // The recent ones of this shard's calls that differ from it.

    static CallFailures in(ByteView trouble) { return unseal<CallFailures>(trouble).value_or(CallFailures{trouble}); }

    [[nodiscard]] ByteView of(CallKey key) const {
        const auto found = std::ranges::find(others, key.low, &OfCall::key);
        return found == others.end() ? latest : found->text;
    }
};

// Has a refusal's text say that the call may have taken effect, unless it does. Handlers read both of these texts, and
// so does script/runtime.
inline void doubt_refusal(std::string& why) {
    constexpr std::string_view doubt = " (the call may have taken effect)";
    if (!why.starts_with("the service succeeded") && !why.ends_with(doubt)) why += doubt;
}

}  // namespace tandem
