// Matchers for what a command did.
#pragma once

#include <gmock/gmock.h>

#include "support/program.hpp"

namespace tandem::support {

inline testing::Matcher<Outcome> prints(const std::string& words = "") {
    return AllOf(testing::Field("status", &Outcome::status, 0),
                 testing::Field("out", &Outcome::out, testing::HasSubstr(words)));
}

inline testing::Matcher<Outcome> fails_with(const std::string& words) {
    return AllOf(testing::Field("status", &Outcome::status, testing::AnyOf(1, 2)),
                 testing::Field("err", &Outcome::err, testing::HasSubstr(words)));
}

}  // namespace tandem::support
