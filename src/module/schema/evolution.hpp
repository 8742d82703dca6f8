// Carries states and messages from one version of a module to another. Fields are matched by name: an added one takes
// its C++ default and a removed one is dropped. Numbers may widen. Anything else needs an upgrade hook.
#pragma once

#include "module/schema/schema.hpp"

namespace tandem::schema {

// Whether `next` can read the state, and every message of the same name, of each process type that it shares with
// `running`. The problem lists everything that stands in the way, and what to do about it. A type that `next` drops is
// left to the runtime, which knows whether any such process is alive.
[[nodiscard]] Problem check_upgrade(const Schema& running, const Schema& next);

// Whether a state that was saved as `earlier` can go back to `process` without losing what a hook of `earlier`
// converted. Matched by name, the replaced field would look newly added. This is apart from check_upgrade because it
// matters only for states that the hook has in fact converted.
[[nodiscard]] Problem check_rollback(const Schema& running, const Process& earlier, const Schema& next,
                                     const Process& process);

// The place in `process.upgrades_from` of the hook for this earlier state, if there is one.
std::optional<std::size_t> find_upgrade_hook(const Schema& from, TypeId state, const Schema& to,
                                             const Process& process);

// These append to `out`, and leave it as it was if there is a problem.
[[nodiscard]] Problem transcode(const Schema& from, TypeId from_type, ByteView value, const Schema& to, TypeId to_type,
                                Buffer& out);
// Turns a whole message that `from` knows into the one of the same name that `receiver`, a process of `to`, accepts.
[[nodiscard]] Problem transcode_message(const Schema& from, ByteView message, const Schema& to, const Process& receiver,
                                        Buffer& out);

}  // namespace tandem::schema
