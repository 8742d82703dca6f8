// Expects a path that is marked with TANDEM_RARE to be taken before this goes out of scope.
// The seeds need not reach a path that some test names as `ExpectRarePath rare_path(NAME)`.
#pragma once

#include <gtest/gtest.h>

#include "base/rare.hpp"

namespace tandem::sim {

class ExpectRarePath {
public:
    explicit ExpectRarePath(std::string name) : name_(std::move(name)), before_(rare_paths_taken()[name_]) {}
    ExpectRarePath(const ExpectRarePath&) = delete;
    ExpectRarePath& operator=(const ExpectRarePath&) = delete;
    ~ExpectRarePath() { EXPECT_GT(rare_paths_taken()[name_], before_) << name_; }

private:
    std::string name_;
    std::uint64_t before_;
};

}  // namespace tandem::sim
