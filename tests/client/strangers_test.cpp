// Commands, backups, scans and the bridges to Kafka all judge an answer by this.
#include <gtest/gtest.h>

#include "client/rest/connection.hpp"

namespace tandem::rest {
namespace {

TEST(Connection, TakesAnErrorThatIsNoBoxsForALostOneUnlessItIsAboutTheSize) {
    for (const unsigned status : {301U, 400U, 401U, 403U, 404U, 410U, 429U, 502U, 503U, 504U}) {
        EXPECT_TRUE((Response{status, "no route", {{"content-type", "text/plain"}}}).asks_to_retry()) << status;
        EXPECT_TRUE(Response{status}.asks_to_retry()) << status;
        const Response of_box{status, "{}", {{"content-type", "application/problem+json"}}};
        EXPECT_EQ(of_box.asks_to_retry(), status == 429 || status == 503) << status;
    }
    for (const unsigned status : {200U, 204U, 413U, 414U, 431U})
        EXPECT_FALSE(Response{status}.asks_to_retry()) << status;
}

}  // namespace
}  // namespace tandem::rest
