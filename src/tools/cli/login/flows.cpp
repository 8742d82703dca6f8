#include "tools/cli/login/flows.hpp"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <boost/url.hpp>
#include <thread>

#include "gateway/http/text.hpp"
#include "gateway/sign_on/signed_token.hpp"
#include "io/config/first_token.hpp"
#include "io/config/keys.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

using boost::asio::ip::tcp;
using gateway::Form;
using gateway::text_member;

constexpr Duration time_to_sign_in = std::chrono::minutes(10);
constexpr const char* nobody_signed_in = "nobody has signed in for ten minutes";

// A browser opens connections that it never uses, and asks for icons. So all are heard, until one has the state.
class BrowsersReturn {
public:
    BrowsersReturn(std::uint16_t port, std::string state)
        : acceptor_(io_, {boost::asio::ip::address_v4::loopback(), port}), state_(std::move(state)) {}

    [[nodiscard]] std::string url() const {
        return fmt::format("http://127.0.0.1:{}/callback", acceptor_.local_endpoint().port());
    }

    Form await_query() {
        accept();
        io_.run_for(time_to_sign_in);
        if (query_.empty()) throw std::runtime_error(nobody_signed_in);
        return query_;
    }

private:
    struct Visit {
        tcp::socket socket;
        std::string head;
    };

    void accept() {
        constexpr std::size_t most_head_bytes = std::size_t{64} << 10U;
        acceptor_.async_accept([this](boost::system::error_code failure, tcp::socket socket) {
            if (failure) throw boost::system::system_error(failure, "cannot hear the browser");
            const auto visit = std::make_shared<Visit>(Visit{std::move(socket)});
            async_read_until(visit->socket, boost::asio::dynamic_buffer(visit->head, most_head_bytes), "\r\n\r\n",
                             [this, visit](boost::system::error_code error, std::size_t /*bytes*/) {
                                 if (!error) answer(*visit);
                             });
            accept();
        });
    }

    void answer(Visit& visit) {
        std::string_view head = visit.head;
        gateway::take_until(head, ' ');
        Form query;
        if (const auto target = boost::urls::parse_origin_form(gateway::take_until(head, ' '))) {
            for (const auto& parameter : target->params()) query[parameter.key] = parameter.value;
        }
        const bool is_awaited = query["state"] == state_;
        const std::string_view page = is_awaited ? "HTTP/1.0 200 OK\r\nContent-Type: text/plain\r\n\r\n"
                                                   "You can close this page, and go back to the terminal.\n"
                                                 : "HTTP/1.0 404 Not Found\r\n\r\n";
        boost::system::error_code browser_has_left;
        write(visit.socket, boost::asio::buffer(page), browser_has_left);
        if (!is_awaited) return;
        query_ = std::move(query);
        io_.stop();
    }

    boost::asio::io_context io_;
    tcp::acceptor acceptor_;
    std::string state_;
    Form query_;
};

Form challenge_for(const std::string& verifier) {
    return {{"code_challenge", gateway::to_base64(boost::algorithm::unhex(hash_of_token(verifier)))},
            {"code_challenge_method", "S256"}};
}

}  // namespace

boost::json::object sign_in_by_browser(const SignInPlace& place, std::uint16_t port) {
    const std::string endpoint = place.at("authorization_endpoint");
    if (endpoint.empty()) throw std::runtime_error("the provider has no authorization_endpoint");
    const std::string verifier = make_token();
    const std::string state = make_token();
    BrowsersReturn browser(port, state);
    Form asked = challenge_for(verifier);
    asked.insert({{"response_type", "code"},
                  {"client_id", place.at("client_id")},
                  {"redirect_uri", browser.url()},
                  {"scope", place.at("scope")},
                  {"state", state}});
    say("Open this in a browser on this machine, or run `tandem login --device`:");
    say("{}{}{}", endpoint, endpoint.find('?') == std::string::npos ? '?' : '&', gateway::encode_form(asked));
    Form told = browser.await_query();
    if (told["code"].empty())
        return granted({400, {{"error", told["error"]}, {"error_description", told["error_description"]}}});
    return granted(place.post("token_endpoint", {{"grant_type", "authorization_code"},
                                                 {"code", told["code"]},
                                                 {"redirect_uri", browser.url()},
                                                 {"code_verifier", verifier}}));
}

// PKCE is no part of this flow, but Keycloak demands it of a client that has it for the other.
boost::json::object sign_in_by_device_code(const SignInPlace& place) {
    constexpr std::chrono::seconds usual_pause(5);
    const std::string verifier = make_token();
    Form asked = challenge_for(verifier);
    asked["scope"] = place.at("scope");
    boost::json::object begun = granted(place.post("device_authorization_endpoint", asked));
    const std::string with_code = text_member(begun, "verification_uri_complete");
    say("Open this in any browser, where the code is {}:", text_member(begun, "user_code"));
    say_line(with_code.empty() ? text_member(begun, "verification_uri") : with_code);
    const std::int64_t* const interval = begun["interval"].if_int64();
    auto pause = interval == nullptr ? usual_pause : std::chrono::seconds(std::clamp<std::int64_t>(*interval, 1, 60));
    const Form form{{"grant_type", "urn:ietf:params:oauth:grant-type:device_code"},
                    {"device_code", text_member(begun, "device_code")},
                    {"code_verifier", verifier}};
    for (const Instant end = steady_now() + time_to_sign_in; steady_now() < end;) {
        std::this_thread::sleep_for(pause);
        const gateway::ProviderAnswer answer = place.post("token_endpoint", form);
        const std::string error = text_member(answer.body, "error");
        if (error != "authorization_pending" && error != "slow_down") return granted(answer);
        if (error == "slow_down") pause += usual_pause;
    }
    throw std::runtime_error(nobody_signed_in);
}

}  // namespace tandem::cli
