package io.orgledger.server.endpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.WriteResult;
import io.orgledger.server.http.Problem;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchProblemsTest {
  @ParameterizedTest
  @CsvSource({
    "SAVED DUPLICATE,        200",
    "SAVED REJECTED,         422",
    "REJECTED UNAVAILABLE,   503",
    "DUPLICATE UNAVAILABLE,  503",
    "UNAVAILABLE SAVED,      504",
    "UNAVAILABLE UNKNOWN,    504",
    "REJECTED UNKNOWN REJECTED, 504"
  })
  void sumsUpResults(String statuses, int expectedStatus) {
    Problem problem =
        BatchProblems.findProblem(
            Arrays.stream(statuses.split(" "))
                .map(
                    name -> new WriteResult<>(WriteResult.Status.valueOf(name), 0, 0, null, "", ""))
                .toArray(WriteResult<?>[]::new));

    assertThat(problem == null ? 200 : problem.getStatus()).isEqualTo(expectedStatus);
  }
}
