// What joining and leaving share.
#pragma once

#include <functional>

#include "tools/cli/kubernetes/box_register.hpp"
#include "tools/cli/session.hpp"

namespace tandem::cli::kubernetes {

// Runs the step until it returns. It throws std::runtime_error to say what it waits for, which is logged when it is
// new.
void keep_trying(const std::function<void()>& step);

// One that soon gives up, since its caller tries again.
Session impatient_session(SessionOptions options);

// Removes a box that is drained or down. The cluster refuses, and this throws, while a shard needs the box's disk.
void retire(Session& session, BoxRegister& known, const boost::json::value& box);
// A pod's keys lie only in memory, and go with it.
void note_keys_gone(Session& session, const std::string& name);

}  // namespace tandem::cli::kubernetes
