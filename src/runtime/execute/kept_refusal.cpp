#include "runtime/execute/kept_refusal.hpp"

#include <fmt/format.h>

#include "protocol/notice.hpp"
#include "runtime/execute/input_checks.hpp"

namespace tandem::runtime {

KeyId KeptRefusal::id_for(InputDigest digest) const {
    return {wire::Fixed64{hash64(wire::encode(notes_.key), digest)}, notes_.key.high};
}

std::optional<ByteView> KeptRefusal::find() const {
    const Keys& keys = turn_.shard.keys;
    std::optional<Key> kept = keys.find(process_, id_for(notes_.digest));
    if (!kept && notes_.respelt_digest != 0) kept = keys.find(process_, id_for(notes_.respelt_digest));
    if (!kept) return std::nullopt;
    const std::string why = fmt::format("{} (that was this key's first outcome: to have it judged anew, use a new key)",
                                        unseal<Notice>(kept->reply).value_or(Notice{}).text);
    return turn_.workspace.notice = seal(Notice{Notice::Kind::kept_refusal, why});
}

std::optional<ByteView> KeptRefusal::keep(std::string_view why) {
    ShardState& shard = turn_.shard;
    // A shard with no code may be awaiting a restore, which needs it unused.
    if (why == input_note::Outdated::body_is_needed || shard.program == nullptr) return std::nullopt;
    if (check_name(turn_, process_) || shard.keys.explain_full(process_, shard.protocol)) return std::nullopt;
    // Stored as a handler's refusal is, so that an erasure takes its words away.
    const std::string stored = seal(Notice{Notice::Kind::refused, why.substr(0, limits::kib)});
    shard.keys.add_for_input(process_, id_for(notes_.digest), notes_.digest, stored, shard.served(), shard.protocol);
    return turn_.workspace.notice = seal(Notice{Notice::Kind::kept_refusal, why});
}

}  // namespace tandem::runtime
