package io.orgledger.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.proto.Response;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ErrorResponsesTest {
  @Test
  void usesOnlyPublicErrorCodes() throws IllegalAccessException {
    assertThat(readConstants(ErrorResponses.class, Response.class))
        .isNotEmpty()
        .extracting(Response::getErrorCode)
        .isSubsetOf(readConstants(ErrorCodes.class, String.class));
  }

  private static <T> List<T> readConstants(Class<?> declaringClass, Class<T> type)
      throws IllegalAccessException {
    List<T> constants = new ArrayList<>();
    for (Field field : declaringClass.getDeclaredFields()) {
      if (field.getType() == type) {
        constants.add(type.cast(field.get(null)));
      }
    }
    return constants;
  }
}
