#include "buckets/s3_server.hpp"

#include <fmt/format.h>

#include "base/os/file.hpp"

namespace tandem::support {
namespace {

// Each takes two ports.
constexpr std::array weed_parts{"s3", "master", "volume", "filer"};

// NOLINTBEGIN(concurrency-mt-unsafe): the test has no other thread yet.
void point_clients_at(const std::string& url) {
    for (const char* name : {"AWS_ENDPOINT_URL_S3", "AWS_SESSION_TOKEN", "AWS_CA_BUNDLE"}) ::unsetenv(name);
    ::setenv("AWS_ENDPOINT_URL", url.c_str(), 1);
    ::setenv("AWS_ACCESS_KEY_ID", "test-key", 1);
    ::setenv("AWS_SECRET_ACCESS_KEY", "test/secret+", 1);
    ::setenv("AWS_REGION", "us-east-1", 1);
    ::setenv("no_proxy", "*", 1);
}
// NOLINTEND(concurrency-mt-unsafe)

}  // namespace

S3Server::S3Server() {
    point_clients_at(url());
    os::replace_file(folder_ / "s3.json", R"({"identities":[
        {"name":"owner","credentials":[{"accessKey":"test-key","secretKey":"test/secret+"}],"actions":["Admin"]},
        {"name":"reader","credentials":[{"accessKey":"reader","secretKey":"test/secret+"}],"actions":["Read","List"]}]})");
    const std::string folder = folder_.path();
    std::vector<std::string> words{WEED, "-logtostderr", "server", "-ip=127.0.0.1", "-dir=" + folder};
    words.insert(words.end(), {"-master.peers=none", "-master.telemetry=false", "-master.volumeSizeLimitMB=1024"});
    words.insert(words.end(), {"-volume.max=50", "-volume.minFreeSpace=0", "-filer.localSocket=" + folder + "/f"});
    words.insert(words.end(), {"-s3", "-s3.config=" + folder + "/s3.json", "-s3.port.iceberg=0"});
    words.push_back("-s3.localSocket=" + folder + "/s");
    for (int port = ports_.first(); const char* part : weed_parts) {
        words.push_back(fmt::format("-{}.port={}", part, port++));
        words.push_back(fmt::format("-{}.port.grpc={}", part, port++));
    }
    weed_ = std::make_unique<Program>(words);
    const auto makes_bucket = [&] { return ask("PUT", "/plant").status == 0; };
    if (!eventually(makes_bucket)) throw std::runtime_error("SeaweedFS has not started");
}

Outcome S3Server::ask(const std::string& method, const std::string& target, const std::string& body) const {
    return Program({"curl", "--fail", "--max-time", "10", "--request", method, "--aws-sigv4", "aws:amz:us-east-1:s3",
                    "--user", "test-key:test/secret+", "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--header",
                    "Content-Type: application/xml", "--data-binary", body, url() + target})
        .finish();
}

// It leaves these sockets behind, and has no option for their place.
S3Server::~S3Server() {
    weed_.reset();
    std::error_code ignored;
    for (int port = ports_.first() + 1; const char* part : weed_parts) {
        std::filesystem::remove(fmt::format("/tmp/seaweedfs-{}-grpc-{}.sock", part, port), ignored);
        port += 2;
    }
}

void WithS3Server::SetUp() {
    if (!std::filesystem::exists(WEED)) GTEST_SKIP() << "scripts/fetch-s3-server installs what this test needs";
    server = std::make_unique<S3Server>();
}

}  // namespace tandem::support
