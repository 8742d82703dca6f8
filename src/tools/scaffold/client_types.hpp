// `tandem schema --typescript`: a module's types as the TypeScript client sends and gets them, which is as JSON.
#pragma once

#include "module/schema/schema.hpp"

namespace tandem {

// The lines of a file that exports `Processes`, for `new Client<Processes>(...)`, and an interface for each struct.
std::vector<std::string> client_types(const schema::Schema& schema);

}  // namespace tandem
