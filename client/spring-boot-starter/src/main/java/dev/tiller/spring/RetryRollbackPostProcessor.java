package dev.tiller.spring;

import java.lang.reflect.Method;
import org.springframework.aop.support.AopUtils;
import org.springframework.beans.factory.config.SmartInstantiationAwareBeanPostProcessor;
import org.springframework.util.ReflectionUtils;

/**
 * Prepares or refuses the retried methods of any bean to which a listener may pass its transaction.
 * It has no order, so it follows the post-processors that create proxies.
 */
final class RetryRollbackPostProcessor implements SmartInstantiationAwareBeanPostProcessor {
  /** A bean in a dependency cycle gets its proxy here, and has none after its initialization. */
  @Override
  public Object getEarlyBeanReference(Object bean, String beanName) {
    return postProcessAfterInitialization(bean, beanName);
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    if (AopUtils.isAopProxy(bean)) {
      Class<?> targetClass = ListenerProxies.findTargetClass(bean);
      ReflectionUtils.doWithMethods(
          targetClass,
          method -> prepareMethod(bean, method),
          method ->
              ListenerProxies.hasTransaction(method, targetClass)
                  && ListenerProxies.hasRetryAnnotation(method, targetClass));
    }
    return bean;
  }

  private static void prepareMethod(Object bean, Method method) {
    if (!ListenerProxies.addRollbacks(bean, method)) {
      throw new IllegalStateException(
          "a retry of %s through a frozen or opaque proxy would commit the outputs of failed calls"
              .formatted(method));
    }
  }
}
