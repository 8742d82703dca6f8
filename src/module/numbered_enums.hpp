// An enumerator that a module does not describe crosses a deploy by its number. The module's debug information tells
// whether that would change its meaning.
#pragma once

#include "module/schema/evolution.hpp"

namespace tandem {

[[nodiscard]] bool stores_enums(const schema::Schema& schema);

// A module that was built with 0.4.0 describes none. `file_content` is that module, and `other` the module on the
// other side of the deploy.
[[nodiscard]] schema::Problem check_enums_of_0_4(ByteView file_content, const schema::Schema& other);

struct DescribedFile {
    ByteView content;
    const schema::Schema& schema;
};

// Any other describes all but those beyond the numbers that the compiler tries (tandem/names.hpp), and all but the
// first name of a number.
[[nodiscard]] schema::Problem check_far_enumerators(DescribedFile running, DescribedFile next, schema::Drops drops);

// The module's description for a gateway, which can then refuse any number that an enum lacks.
[[nodiscard]] std::string describe_with_far_numbers(DescribedFile file);

}  // namespace tandem
