// A TestCluster for tests in other languages, which name messages and give them as JSON.
//
// A request is a line such as ["submit", "meter/17", "Reading", "{\"watts\":5}"]. Its answer is a line too, either
// {"result": ...} or {"error": "..."}. Before that, any number of lines {"attempt": ...} may each ask the test what one
// of its services answers. src/script/testing/main.ts is the other side.
#pragma once

#include <boost/json/array.hpp>
#include <iosfwd>
#include <tandem/test_kit.hpp>

#include "module/module.hpp"

namespace tandem {

class JsonCluster {
public:
    JsonCluster(std::istream& in, std::ostream& out) : in_(in), out_(out) {}

    // Until the input ends.
    void serve_requests();

private:
    class Request;

    // These return JSON, or nothing if they do not know the request.
    std::optional<std::string> change(const Request& request);
    std::optional<std::string> read(const Request& request);

    void start(const Request& request);
    void deploy(const Request& request);
    void serve(const std::string& service);
    std::string ask_test(const schema::Service& service, const ServiceAttempt& attempt, std::string_view request);
    std::string output(const Request& request);

    [[nodiscard]] const schema::Schema& running() const { return modules_.back()->schema(); }
    [[nodiscard]] const schema::Process& type_of(std::string_view process) const;
    [[nodiscard]] std::string input_of(const Request& request) const;
    // With `name`, it is empty for a message of another name.
    [[nodiscard]] std::string body_of(std::string_view message, std::string_view name = {}) const;

    std::istream& in_;
    std::ostream& out_;
    std::vector<std::shared_ptr<const Module>> modules_;  // All that have run, since their records may be kept.
    std::optional<TestCluster> cluster_;
    std::vector<std::string> services_;
};

}  // namespace tandem
