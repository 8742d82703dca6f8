// A real server of S3, which checks signatures: SeaweedFS on loopback, with one empty bucket named `plant`.
#pragma once

#include <gtest/gtest.h>

#include "support/program.hpp"
#include "tools/launch/free_ports.hpp"

namespace tandem::support {

// It sets this program's AWS_ variables, so that every s3:// of the test and of its commands leads here.
// In its first 15 s it holds up writes, while it waits for more volumes.
class S3Server {
public:
    S3Server();
    S3Server(const S3Server&) = delete;
    S3Server& operator=(const S3Server&) = delete;
    ~S3Server();

    [[nodiscard]] std::string url() const { return "http://127.0.0.1:" + std::to_string(ports_.first()); }
    // With curl, as the bucket's owner.
    [[nodiscard]] Outcome ask(const std::string& method, const std::string& target, const std::string& body = "") const;
    void signal(int number) const { weed_->signal(number); }

private:
    TempFolder folder_;
    FreePorts ports_{8};
    std::unique_ptr<Program> weed_;
};

// Skips the test if the server is not installed.
class WithS3Server : public testing::Test {
protected:
    void SetUp() override;

    std::unique_ptr<S3Server> server;
};

}  // namespace tandem::support
