// From `since::pushed_replies` on, a shard sends a deferred reply unasked, to the gateway that it last told to wait for
// it. That is an answer::Saved for the request zero, whose reply is a Notice of the kind `replied`.
#pragma once

#include "protocol/notice.hpp"

namespace tandem {

// The `producer` and `seq` of that Notice.
using ReplyId = std::pair<ProducerId, std::uint64_t>;

inline ReplyId reply_id_of(std::string_view process, ProducerId producer, std::uint64_t ticket) {
    return {ProducerId{hash64(process, static_cast<std::uint64_t>(producer))}, ticket};
}

}  // namespace tandem
