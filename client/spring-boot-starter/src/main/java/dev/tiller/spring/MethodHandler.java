package dev.tiller.spring;

import dev.tiller.client.Handler;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.Transaction;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.springframework.aop.support.AopUtils;
import org.springframework.util.ReflectionUtils;

/** Calls a {@link TillerListener} method through its bean's proxy, so that its advice applies. */
final class MethodHandler implements Handler {
  private interface Argument {
    Object getValue(ReceivedMessage message, Transaction transaction)
        throws CharacterCodingException;
  }

  private final Object bean;
  private final Method method;
  private final List<Argument> arguments;

  /** Throws {@link IllegalArgumentException} for a method that cannot be a handler. */
  MethodHandler(Object bean, Method declaredMethod) {
    ListenerProxies.prepareProxies(bean, declaredMethod);
    this.bean = bean;
    method = selectInvocableMethod(bean, declaredMethod);
    ReflectionUtils.makeAccessible(method);
    arguments =
        Stream.of(declaredMethod.getParameterTypes()).map(MethodHandler::selectArgument).toList();
  }

  @Override
  public void handle(ReceivedMessage message, Transaction transaction) throws Exception {
    Object[] values = new Object[arguments.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = arguments.get(index).getValue(message, transaction);
    }
    try {
      method.invoke(bean, values);
    } catch (InvocationTargetException failure) {
      ReflectionUtils.rethrowException(failure.getTargetException());
    }
  }

  /** A JDK proxy has only the erased method of a generic interface. */
  private static Method selectInvocableMethod(Object bean, Method declaredMethod) {
    if (AopUtils.isJdkDynamicProxy(bean)) {
      Class<?> targetClass = ListenerProxies.findTargetClass(bean);
      for (Class<?> type : bean.getClass().getInterfaces()) {
        for (Method candidate : type.getMethods()) {
          if (AopUtils.getMostSpecificMethod(candidate, targetClass).equals(declaredMethod)) {
            return candidate;
          }
        }
      }
    }
    return AopUtils.selectInvocableMethod(declaredMethod, bean.getClass());
  }

  private static Argument selectArgument(Class<?> type) {
    if (type == ReceivedMessage.class) {
      return (message, transaction) -> message;
    }
    if (type == Transaction.class) {
      return (message, transaction) -> transaction;
    }
    if (type == byte[].class) {
      return (message, transaction) -> message.body();
    }
    if (type == String.class) {
      return (message, transaction) ->
          StandardCharsets.UTF_8.newDecoder().decode(message.bodyBuffer()).toString();
    }
    throw new IllegalArgumentException(
        "a parameter has the type %s but must be ReceivedMessage, Transaction, byte[] or String"
            .formatted(type.getName()));
  }
}
