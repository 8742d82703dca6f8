// How a process is shown, alike when it is read and when it is listed.
#pragma once

#include "gateway/services.hpp"

namespace tandem::gateway {

// Appends the members of its JSON object, without the braces.
void append_process_members(const Services& services, const ProcessSummary& process, std::string_view reach,
                            Buffer& out);
// `reach` is the token's prefix. A token sees a message only if it reaches both of its ends.
void append_parking(const Catalog& catalog, const Parking& parking, std::string_view reach, Buffer& out);

}  // namespace tandem::gateway
