// A module that was built with 0.4.0 does not describe its enumerators, so they cross a deploy to or from it by number.
// Its debug information tells whether that would change their meaning.
#pragma once

#include "module/schema/schema.hpp"

namespace tandem {

// `file_content` is that module, and `other` the module on the other side of the deploy.
[[nodiscard]] schema::Problem check_enums_of_0_4(ByteView file_content, const schema::Schema& other);

}  // namespace tandem
