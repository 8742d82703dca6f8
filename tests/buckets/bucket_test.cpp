#include "tools/cli/stores/bucket.hpp"

#include <gmock/gmock.h>

#include "base/os/local_path.hpp"
#include "buckets/s3_server.hpp"
#include "services/http_service.hpp"
#include "tools/cli/backup/threads.hpp"

namespace tandem::cli {
namespace {

using namespace std::chrono_literals;
using Variables = std::map<std::string, std::string>;

BucketAccess access_to(const std::string& place, const std::string& endpoint = "", Variables variables = {}) {
    variables.insert({{"AWS_ACCESS_KEY_ID", "test-key"}, {"AWS_SECRET_ACCESS_KEY", "wrong"}});
    return bucket_access(place, endpoint, [&](const char* name) { return variables[name]; });
}

auto throws_with(const char* words) {
    return testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(words));
}

TEST(BucketAddress, FollowsFromTheFlagOrTheVariables) {
    EXPECT_EQ(access_to("s3://plant/a/b").url, "https://plant.s3.us-east-1.amazonaws.com");
    EXPECT_EQ(access_to("s3://my.plant", "", {{"AWS_DEFAULT_REGION", "eu-west-1"}}).url,
              "https://s3.eu-west-1.amazonaws.com/my.plant");
    const Variables both{{"AWS_ENDPOINT_URL", "http://any"}, {"AWS_ENDPOINT_URL_S3", "http://s3/"}};
    EXPECT_EQ(access_to("s3://plant", "", both).url, "http://s3/plant");
    EXPECT_EQ(access_to("s3://plant", "https://flag:9000", both).url, "https://flag:9000/plant");
    EXPECT_EQ(access_to("s3://plant/a/b").prefix, "a/b/");
    EXPECT_EQ(access_to("s3://plant/").prefix, "");
}

TEST(BucketAddress, IsRefusedWithTheReason) {
    for (const char* place : {"s3://", "s3:///grid", "s3://me@host/grid", "s3://plant//grid", "s3://plant/../other"})
        EXPECT_THAT([&] { access_to(place); }, throws_with("s3://BUCKET/PATH")) << place;
    EXPECT_THAT([] { access_to("s3://plant", "vault:9000"); }, throws_with("must begin with https://"));
    EXPECT_THAT(([] { access_to("s3://plant", "", {{"AWS_REGION", "host/"}}); }), throws_with("no region"));
    EXPECT_THAT(([] {
                    access_to("s3://plant", "", {{"AWS_ACCESS_KEY_ID", ""}});
                }),
                throws_with("set AWS_ACCESS_KEY_ID"));
}

TEST(BucketAddress, IsShownWithoutItsPassword) {
    EXPECT_THAT([] { access_to("s3://key:a/b@c@plant/grid"); }, throws_with("s3://***@plant/grid is not"));
    EXPECT_THAT([] { access_to("s3://plant", "key:secret@vault:9000"); }, throws_with("endpoint ***@vault:9000"));
    EXPECT_THAT(os::check_is_local_path("ftp://key:secret@host/grid"), testing::HasSubstr(" ftp://***@host/grid "));
    EXPECT_THAT(os::check_is_local_path("me@host:grid"), testing::HasSubstr(" me@host:grid "));
    for (const int status : {0, 200}) {
        const support::HttpService service([&](const support::ServiceRequest& /*request*/) {
            return support::ServiceResponse{status, "<html></html>"};
        });
        std::string endpoint = service.url();
        endpoint.insert(endpoint.find("://") + 3, "key:secret@");
        const auto bucket = open_bucket(access_to("s3://plant", endpoint), 0s);
        EXPECT_THAT([&] { return bucket->list("", ""); }, throws_with("://***@"));
    }
}

TEST(BucketRequest, IsMadeAgainUnlessItIsRefusedAndNoOddAnswerPassesForAnEmptyPlace) {
    const std::array statuses{503, 0, 409, 500, 200, 403, 200, 404};
    std::atomic<std::size_t> turn = 0;
    const support::HttpService service([&](const support::ServiceRequest& /*request*/) {
        return support::ServiceResponse{statuses.at(turn++), "<html></html>"};
    });
    const auto bucket = open_bucket(access_to("s3://plant", service.url()), 60s);
    bucket->put("key", "bytes");
    EXPECT_THAT(
        [&] { bucket->put("key", "bytes"); },
        testing::ThrowsMessage<WriteDenied>(testing::HasSubstr("cannot write to s3://plant: the store answered 403")));
    EXPECT_THAT([&] { return bucket->list("", ""); }, throws_with("does not answer as a bucket does"));
    EXPECT_THAT([&] { return bucket->get("key"); }, throws_with("answered 404"));
}

using RealBucket = support::WithS3Server;

TEST_F(RealBucket, KeepsListsAndDeletesObjectsForThoseWhoSignRightly) {
    using testing::Field;
    const auto bucket = open_place("s3://plant/grid north/ö+&=%", "", 60s);
    const std::string large(8'000'000, 'x');
    claim_for_backups(*bucket);
    bucket->put("large", large);
    EXPECT_TRUE(bucket->get("large") == large);
    EXPECT_EQ(bucket->get("missing"), std::nullopt);
    constexpr std::size_t more_than_a_page = 1010;
    side_by_side(more_than_a_page, [&](std::size_t number) { bucket->put("many/a+" + std::to_string(number), ""); });
    EXPECT_EQ(bucket->list("many/", "").size(), more_than_a_page);
    EXPECT_THAT(bucket->list("many/", "a+999"), testing::ElementsAre(Field(&ObjectStore::Entry::name, "a+999")));
    bucket->remove("large");
    bucket->remove("large");
    EXPECT_THAT(bucket->list("", ""), testing::UnorderedElementsAre(Field(&ObjectStore::Entry::name, "many"),
                                                                    Field(&ObjectStore::Entry::name, "tandem-backup")));

    EXPECT_THAT([] { claim_for_backups(*open_place("s3://plant", "", 60s)); }, throws_with("neither empty nor"));
    EXPECT_THAT([] { return open_place("s3://other", "", 60s)->get("key"); }, throws_with("NoSuchBucket"));
    EXPECT_THAT([&] { return open_bucket(access_to("s3://plant", server->url()), 60s)->get("key"); },
                throws_with("SignatureDoesNotMatch"));
}

TEST_F(RealBucket, KeepsNoVersionOfWhatADeletedFolderHeld) {
    const std::string enabled = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    ASSERT_EQ(server->ask("PUT", "/plant?versioning=", enabled).status, 0);
    const auto bucket = open_place("s3://plant/grid", "", 60s);
    for (const char* key : {"data/1/erased", "data/1/erased", "data/12/kept"}) bucket->put(key, "bytes");
    bucket->remove("data/1/erased");
    bucket->remove("data/1/");
    const std::string versions = server->ask("GET", "/plant?versions=").out;
    EXPECT_THAT(versions, testing::AllOf(testing::HasSubstr("kept"), testing::Not(testing::HasSubstr("erased"))));
}

TEST_F(RealBucket, ThatLocksItsVersionsListsNothingThatWasDeleted) {
    ASSERT_EQ(server
                  ->ask("PUT", "/plant?versioning=",
                        "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
                  .status,
              0);
    ASSERT_EQ(server
                  ->ask("PUT", "/plant?object-lock=",
                        "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule>"
                        "<DefaultRetention><Mode>COMPLIANCE</Mode><Days>1</Days></DefaultRetention>"
                        "</Rule></ObjectLockConfiguration>")
                  .status,
              0);
    const auto bucket = open_place("s3://plant/grid", "", 60s);
    bucket->put("data/1/old", "bytes");
    bucket->remove("data/1/old");
    bucket->remove("data/1/");
    EXPECT_THAT(server->ask("GET", "/plant?versions=").out, testing::HasSubstr("<Version>"));
    EXPECT_THAT(bucket->list("data/1/", ""), testing::IsEmpty());
}

}  // namespace
}  // namespace tandem::cli
