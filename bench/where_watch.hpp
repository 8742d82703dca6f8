// The benchmark's side of `--where`. It writes what its clients saw, and has the scripts in bench/where sample its own
// boxes and make the table, as they do for many machines.
#pragma once

#include "base/os/child.hpp"
#include "bench/results.hpp"
#include "bench/testbed.hpp"

namespace tandem::bench {

// `boxes` are the names of the endpoints.
void write_waits(const Results& results, const Layout& layout, const std::vector<std::string>& boxes,
                 std::optional<Instant> given_up_at, const std::filesystem::path& folder);

class WhereWatch {
public:
    WhereWatch(const Options& options, Testbed& testbed);

    [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
    // After `write_waits`, and while the boxes still run. With --json it goes to the standard error.
    void print_table();

private:
    const Options& options_;
    std::filesystem::path folder_;
    os::Child sampler_;
};

}  // namespace tandem::bench
