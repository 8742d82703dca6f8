// How a process is shown, alike when it is read and when it is listed.
#pragma once

#include "gateway/services.hpp"

namespace tandem::gateway {

// Appends the members of its JSON object, without the braces.
void append_process_members(const Services& services, const ProcessSummary& process, Buffer& out);

}  // namespace tandem::gateway
