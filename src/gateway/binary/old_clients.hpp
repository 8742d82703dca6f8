// Lets a C++ client that was built against 0.4.0 read what a later module says.
#pragma once

#include <string>

#include "module/schema/schema.hpp"

namespace tandem::gateway {

// The module's description in format 1, the only one that such a client reads. If the module has a kind of field that
// 0.4.0 lacks, the description stays as it is, so that the client refuses it and misreads nothing.
std::string description_for_0_4(const schema::Schema& schema);

}  // namespace tandem::gateway
