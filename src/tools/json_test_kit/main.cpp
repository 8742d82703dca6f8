// The program that "tandem/testing" starts for each TestCluster.
#include <iostream>

#include "module/library.hpp"
#include "tools/json_test_kit/json_cluster.hpp"

int main() {
    tandem::forget_environment();
    tandem::JsonCluster(std::cin, std::cout).serve_requests();
}
