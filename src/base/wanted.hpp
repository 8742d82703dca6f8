// Whether whoever gave a command still waits for its outcome. One who has given up may have gone on through another
// box, and the command would then undo what came after it. So a command first reads the version of what it changes,
// then asks this, and takes effect only on that version.
#pragma once

#include <functional>

namespace tandem {

// Any thread may call it. Once it is false, it stays so.
using IsWanted = std::function<bool()>;

inline bool always_wanted() {
    return true;
}

inline constexpr const char* no_longer_wanted =
    "the command was stopped, because its connection had closed or this box lost touch with the cluster. Send it again";

}  // namespace tandem
