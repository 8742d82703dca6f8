// A hook that the running module has too is *spent*, and need not fit anything. Its struct can change though nobody
// has touched the hook, through the enums and structs that it shares with the rest of the module.
#pragma once

#include "module/schema/schema.hpp"

namespace tandem::schema {

struct HookTypes {
    const Schema& schema;
    TypeId takes = 0;
    TypeId makes = 0;  // A state or a message.
};

// False in doubt, since a refusal is easily mended and a hook that was passed by is not.
[[nodiscard]] bool is_same_hook(const HookTypes& running, const HookTypes& next);

}  // namespace tandem::schema
