// Whether whoever gave a command still wants it. One who has given up may have gone on through another box, and the
// command would then undo what came after it. So a command first reads the version of what it changes, then gets its
// client's consent to that version, and takes effect only on that version.
#pragma once

#include <cstdint>
#include <functional>

namespace tandem {

// False once the client is known to have left, and then for good. Any thread may call it.
using IsWanted = std::function<bool()>;

inline bool always_wanted() {
    return true;
}

// It changes with every command on a thing, and may also change without one. Only equality has a meaning.
using CommandVersion = std::uint64_t;

// The default consents to everything, and is for the cluster's own commands.
struct Consent {
    using Then = std::function<void(bool is_given)>;

    IsWanted is_wanted = always_wanted;
    // Silence proves nothing, since news of a client's leaving can be late. This finds proof that the client wanted the
    // command at some time after that version began.
    std::function<void(CommandVersion, const Then&)> confirm;
    // A client that can give only a few proofs waits here, so that its command is not overtaken every time.
    std::function<void(const std::function<void()>&)> give_way;

    // Calls `then` once, perhaps before it returns. Only for the gateway's thread.
    void ask(CommandVersion version, const Then& then) const {
        confirm&& is_wanted() ? confirm(version, then) : then(is_wanted());
    }

    // For a command that another has overtaken. `try_again` must read the version anew.
    void after_overtaken(const std::function<void()>& try_again) const {
        if (give_way && is_wanted()) return give_way(try_again);
        try_again();
    }
};

inline constexpr const char* no_longer_wanted =
    "the command was stopped, because its connection had closed, this box lost touch with the cluster, or other "
    "commands came in between. Send it again";

}  // namespace tandem
