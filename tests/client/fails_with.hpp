#pragma once

#include <gmock/gmock.h>

#include <string>
#include <tandem/client.hpp>

namespace tandem {

inline auto fails_with(ClientError::Kind kind, const std::string& words) {
    return testing::Throws<ClientError>(testing::AllOf(
        testing::Property(&ClientError::kind, kind), testing::Property(&ClientError::what, testing::HasSubstr(words))));
}

}  // namespace tandem
