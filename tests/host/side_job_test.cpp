#include "base/side_job.hpp"

#include <gtest/gtest.h>

#include "base/os/worker.hpp"

namespace tandem {
namespace {

TEST(SideJob, RunsOnceWhicheverThreadComesFirst) {
    os::Worker helper("helper");
    std::vector<int> runs(2000);
    std::vector<std::shared_ptr<SideJob>> jobs;
    jobs.reserve(runs.size());
    for (int& count : runs) {
        const auto work = [&count] {
            std::this_thread::yield();
            ++count;
        };
        helper.post([job = jobs.emplace_back(std::make_shared<SideJob>(work))] { job->run(); });
    }
    for (std::size_t place = 0; place < jobs.size(); ++place) {
        jobs[place]->finish();
        ASSERT_EQ(runs[place], 1);
    }
}

}  // namespace
}  // namespace tandem
