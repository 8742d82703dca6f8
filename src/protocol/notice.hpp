// What a shard tells a client in place of a handler's reply. It travels, and is kept, wherever a reply is.
#pragma once

#include "protocol/requests.hpp"

namespace tandem {

// No message has the fingerprint zero, so bytes that start with it can stand in for one, and a plain message pays
// nothing for the possibility.
inline constexpr ByteView seal_mark{"\0\0\0\0", 4};

inline bool is_sealed(ByteView message) {
    return message.starts_with(seal_mark);
}

template <class Sealed>
std::string seal(const Sealed& value) {
    return std::string(seal_mark).append(wire::encode(value));
}

// Empty for a plain message.
template <class Sealed>
std::optional<Sealed> unseal(ByteView message) {
    return is_sealed(message) ? wire::decode<Sealed>(message.substr(seal_mark.size())) : std::nullopt;
}

struct Notice {
    enum class Kind : std::uint8_t {
        refused,    // By the handler, with `text` as its reason. The input's number is used up.
        parked,     // The input is saved, and its process is parked for the reason in `text`.
        awaited,    // The handler will reply later. Until `until`, a gateway asks for that with request::FindReply.
        deferred,   // The same, but the client has waited for long enough.
        replied,    // Only within a shard: `text` is a reply that was deferred.
        forgotten,  // The input has run, and whatever its handler answered is no longer kept.
        perhaps_refused,  // The same, and that may have been a refusal.
        kept_refusal,     // No handler saw the input, for the reason in `text`, and no copy of it will be applied.
    };

    Kind kind = Kind::refused;
    ByteView text;
    // These are for `awaited`. A gateway copies the first two into request::FindReply, and only the shard reads them.
    ProducerId producer{};
    std::uint64_t seq = 0;
    WallTime until;
};

inline std::optional<Notice> notice_in(ByteView reply, Notice::Kind kind) {
    const std::optional<Notice> notice = unseal<Notice>(reply);
    return notice && notice->kind == kind ? notice : std::nullopt;
}

inline ByteView forgotten_notice() {
    static const std::string sealed = seal(Notice{Notice::Kind::forgotten});
    return sealed;
}

inline ByteView perhaps_refused_notice() {
    static const std::string sealed = seal(Notice{Notice::Kind::perhaps_refused});
    return sealed;
}

// Empty unless the answer is Saved, Duplicate or Uncompared.
inline ByteView reply_in(const answer::Any& answer) {
    if (const auto* saved = std::get_if<answer::Saved>(&answer)) return saved->reply;
    if (const auto* uncompared = std::get_if<answer::Uncompared>(&answer)) return uncompared->reply;
    const auto* duplicate = std::get_if<answer::Duplicate>(&answer);
    return duplicate == nullptr ? ByteView{} : duplicate->reply;
}

// For an input that is answered NotFound.
inline constexpr std::string_view cannot_start = "the process is not running, and this message does not start it";

}  // namespace tandem
